package io.lepanto.session.backup;

import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.RestoreGuard;
import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.Partitioning;
import io.lepanto.session.copy.CopySource;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.parser.CatalogSql;
import io.lepanto.sql.security.AccessPrinter;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.TableStatistics;
import io.lepanto.transaction.FragmentAccess;
import io.lepanto.transaction.ReadTarget;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.protocol.Futures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs a {@link BackupProcedure} on this node. Rows move between the node's own replicas and the
 * backup directory, so they pass through no other process. Thread-safe; methods block.
 */
public final class BackupService {
  /** What a procedure needs from the session that calls it. */
  public interface Caller {
    Transaction getTransaction();

    Analyzer getAnalyzer();

    SequenceAllocator getSequences();

    /** Returns the catalog at the snapshot of the transaction. */
    CatalogSnapshot readSnapshotCatalog();

    /** Runs {@code copy} on the bytes of {@code source}, and returns the number of rows. */
    long loadRows(Statement.Copy copy, CopySource source);
  }

  private static final String DATA_FILE_SUFFIX = ".copy";

  private final NodeEnvironment environment;
  private final FragmentAccess fragments;

  public BackupService(NodeEnvironment environment, FragmentAccess fragments) {
    this.environment = environment;
    this.fragments = fragments;
  }

  /** Returns the rows of the procedure's result. */
  public List<List<String>> runProcedure(Statement.Call call, Caller caller) {
    return switch (BackupProcedure.resolveCall(call)) {
      case DESCRIBE_NODE -> List.of(createRow(environment.nodeId(), environment.nodeCount()));
      case LIST_DEFINITIONS -> listDefinitions(caller);
      case LIST_TABLES -> listTables(caller.readSnapshotCatalog());
      case EXPORT_ROWS -> List.of(exportRows(call.arguments(), caller));
      case IMPORT_ROWS -> List.of(importRows(call.arguments(), caller));
    };
  }

  private static List<List<String>> listDefinitions(Caller caller) {
    CatalogSnapshot catalog = caller.readSnapshotCatalog();
    RestoreGuard.checkBackup(catalog);
    List<String> definitions = DefinitionPrinter.formatDefinitions(catalog);
    DefinitionVerifier.verifyDefinitions(definitions, catalog, caller.getAnalyzer());
    List<String> finalStatements = new ArrayList<>();
    for (Relation relation : catalog.listUserRelations()) {
      if (relation instanceof SequenceDescriptor sequence) {
        // The current position is not before any value in the snapshot.
        SequenceDescriptor.Origin position =
            Futures.awaitResult(caller.getSequences().readPosition(sequence));
        finalStatements.add(
            "SELECT setval('%s', %d, %s)"
                .formatted(
                    CatalogSql.formatQualifiedName(sequence.name()).replace("'", "''"),
                    position.value(),
                    position.isCalled()));
      }
    }
    finalStatements.addAll(
        new AccessPrinter(catalog.getPolicy()).formatStatements(catalog.listUserRelations()));
    return Stream.concat(
            definitions.stream().map(statement -> createRow("pre-data", statement)),
            finalStatements.stream().map(statement -> createRow("post-data", statement)))
        .toList();
  }

  private List<List<String>> listTables(CatalogSnapshot catalog) {
    List<List<String>> rows = new ArrayList<>();
    for (Relation relation : catalog.listUserRelations()) {
      if (relation instanceof TableDescriptor table) {
        TableStatistics statistics = fragments.computeLocalStatistics(table.schema().tableId());
        long rowCount = statistics == null ? 0 : statistics.rowCount();
        rows.add(createRow(table.name(), table.schema().isReplicated(), rowCount));
      }
    }
    return rows;
  }

  private List<String> exportRows(List<String> arguments, Caller caller) {
    String tableName = arguments.getFirst();
    int fragmentId = (int) parseNumber("fragment", arguments.get(1), environment.nodeCount() - 1);
    int sliceMask = (int) parseNumber("slice_mask", arguments.get(2), Partitioning.ALL_SLICES);
    Path file = parseFile(arguments.get(3));
    if (!(caller.readSnapshotCatalog().findRelation(Catalog.USER_SCHEMA, tableName)
        instanceof TableDescriptor table)) {
      throw new DatabaseException(
          SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(tableName));
    }
    TransactionHandle handle =
        Futures.awaitResult(caller.getTransaction().getHandle())
            .withReadTargets(List.of(ReadTarget.createForTable(table.schema().tableId())));
    try (ReadView view = fragments.openReadView(handle, fragmentId)) {
      DataFileSummary summary =
          new TableExporter(table, file, environment.disk()).exportRows(view, sliceMask);
      return createRow(summary.rowCount(), summary.byteCount(), summary.checksum());
    }
  }

  private List<String> importRows(List<String> arguments, Caller caller) {
    Path file = parseFile(arguments.get(1));
    DataFileSummary expected =
        new DataFileSummary(
            parseNumber("row_count", arguments.get(2), Long.MAX_VALUE),
            parseNumber("byte_count", arguments.get(3), Long.MAX_VALUE),
            arguments.get(4));
    // Otherwise damage could appear as a format error or a violated constraint.
    DataFileReader.verifyFile(file, expected);
    try (DataFileReader reader = new DataFileReader(file, expected)) {
      long rowCount = caller.loadRows(TableExporter.createCopy(arguments.getFirst()), reader);
      if (rowCount != expected.rowCount()) {
        throw DataFileReader.createDamageError(file, "rowCount", rowCount, expected.rowCount());
      }
      return createRow(rowCount);
    }
  }

  private static Path parseFile(String text) {
    if (!text.startsWith("/") || !text.endsWith(DATA_FILE_SUFFIX)) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "file must be an absolute path that ends with %s, but is \"%s\""
              .formatted(DATA_FILE_SUFFIX, text));
    }
    return Path.of(text);
  }

  private static long parseNumber(String name, String text, long maximum) {
    if (!text.matches("\\d{1,18}") || Long.parseLong(text) > maximum) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be between 0 and %d, but is \"%s\"".formatted(name, maximum, text));
    }
    return Long.parseLong(text);
  }

  private static List<String> createRow(Object... values) {
    return Stream.of(values).map(Object::toString).toList();
  }
}
