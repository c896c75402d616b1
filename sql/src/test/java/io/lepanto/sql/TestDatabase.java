package io.lepanto.sql;

import static io.lepanto.common.type.DataType.BIGINT;
import static io.lepanto.common.type.DataType.BOOLEAN;
import static io.lepanto.common.type.DataType.DATE;
import static io.lepanto.common.type.DataType.DOUBLE;
import static io.lepanto.common.type.DataType.INTEGER;
import static io.lepanto.common.type.DataType.INTERVAL;
import static io.lepanto.common.type.DataType.NUMERIC;
import static io.lepanto.common.type.DataType.TEXT;
import static io.lepanto.common.type.DataType.TIMESTAMP;
import static io.lepanto.common.type.DataType.UNKNOWN;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.function.FunctionSignature.Kind;
import io.lepanto.sql.function.FunctionSignature.Volatility;
import io.lepanto.sql.parser.Parser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An in-memory catalog and a small function library, for tests that need no executor. */
public final class TestDatabase implements Catalog {
  public static final List<FunctionSignature> SIGNATURES = createSignatures();

  private final Analyzer analyzer = new Analyzer(SIGNATURES);
  private final Map<String, Relation> relations = new HashMap<>();
  private long nextId;

  /** Creates a catalog that holds the relations which {@code definitions} creates. */
  public TestDatabase(String definitions) {
    Parser.parseStatements(definitions).forEach(this::applyDefinition);
  }

  private static List<FunctionSignature> createSignatures() {
    List<FunctionSignature> signatures = new ArrayList<>();
    for (DataType type : List.of(INTEGER, BIGINT, NUMERIC, DOUBLE)) {
      Stream.of("+", "-", "*", "/")
          .forEach(
              symbol -> signatures.add(createSignature(symbol, Kind.SCALAR, type, type, type)));
      signatures.add(createSignature("abs", Kind.SCALAR, type, type));
    }
    signatures.addAll(
        List.of(
            createSignature("+", Kind.SCALAR, DATE, DATE, INTEGER),
            createSignature("+", Kind.SCALAR, TIMESTAMP, DATE, INTERVAL),
            createSignature("~~", Kind.SCALAR, BOOLEAN, TEXT, TEXT),
            createSignature("raise_error", Kind.SCALAR, BOOLEAN, TEXT, TEXT),
            createSignature("count", Kind.AGGREGATE, BIGINT),
            createSignature("count", Kind.AGGREGATE, BIGINT, UNKNOWN),
            createSignature("sum", Kind.AGGREGATE, BIGINT, INTEGER),
            createSignature("sum", Kind.AGGREGATE, NUMERIC, BIGINT),
            createSignature("$sum", Kind.AGGREGATE, BIGINT, BIGINT),
            createSignature("sum", Kind.AGGREGATE, NUMERIC, NUMERIC),
            createSignature("ceil", Kind.SCALAR, DOUBLE, DOUBLE),
            createSignature("max", Kind.AGGREGATE, UNKNOWN, UNKNOWN),
            createSignature("any_value", Kind.AGGREGATE, UNKNOWN, UNKNOWN),
            createSignature("row_number", Kind.WINDOW, BIGINT),
            createSignature("generate_series", Kind.TABLE, INTEGER, INTEGER, INTEGER),
            new FunctionSignature(
                "random", Kind.SCALAR, List.of(), DOUBLE, false, Volatility.VOLATILE),
            new FunctionSignature(
                "gen_random_uuid",
                Kind.SCALAR,
                List.of(),
                DataType.UUID,
                false,
                Volatility.VOLATILE)));
    return List.copyOf(signatures);
  }

  private static FunctionSignature createSignature(
      String name, Kind kind, DataType resultType, DataType... argumentTypes) {
    return new FunctionSignature(
        name, kind, List.of(argumentTypes), resultType, false, Volatility.IMMUTABLE);
  }

  public Analyzer getAnalyzer() {
    return analyzer;
  }

  public AnalyzedStatement analyzeStatement(String sql, DataType... parameterTypes) {
    return analyzer.analyzeStatement(
        (DataStatement) Parser.parseStatements(sql).getFirst(), this, List.of(parameterTypes));
  }

  public AnalyzedDefinition applyDefinition(String sql) {
    return applyDefinition(Parser.parseStatements(sql).getFirst());
  }

  private AnalyzedDefinition applyDefinition(Statement statement) {
    AnalyzedDefinition definition =
        analyzer.analyzeDefinition((DefinitionStatement) statement, this, () -> ++nextId);
    definition
        .changes()
        .forEach(change -> relations.compute(change.name(), (_, _) -> change.after()));
    return definition;
  }

  public TableDescriptor getTable(String name) {
    return (TableDescriptor) Objects.requireNonNull(relations.get(name));
  }

  @Override
  public @Nullable Relation findRelation(String schema, String name) {
    return schema.equals(USER_SCHEMA) ? relations.get(name) : null;
  }

  @Override
  public Collection<Relation> listUserRelations() {
    return relations.values();
  }
}
