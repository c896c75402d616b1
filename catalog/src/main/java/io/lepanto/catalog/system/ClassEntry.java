package io.lepanto.catalog.system;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.sql.analyzer.DistributionConstraint;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.AccessPrinter;
import io.lepanto.sql.security.RelationComments;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row of pg_class.
 *
 * @param relation for an index, its table
 * @param isVisible whether the search path finds it by its unqualified name
 */
record ClassEntry(
    long oid,
    String name,
    Kind kind,
    List<ColumnDescriptor> columns,
    Relation relation,
    boolean isVisible,
    AccessPolicy policy) {
  /** The kinds of relation, with their codes in relkind. */
  enum Kind {
    TABLE("r"),
    VIEW("v"),
    INDEX("i"),
    SEQUENCE("S");

    final String code;

    Kind(String code) {
      this.code = code;
    }
  }

  Namespace getNamespace() {
    return Namespace.getForRelation(relation);
  }

  String getSchemaName() {
    return getNamespace().name();
  }

  boolean isUserDefined() {
    return !(relation instanceof SystemTable);
  }

  /** Returns the shortest SQL that names it. */
  String formatName() {
    return isVisible ? quoteIdentifier(name) : formatQualifiedName();
  }

  String formatQualifiedName() {
    return getSchemaName() + "." + quoteIdentifier(name);
  }

  String formatColumns(List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(index -> quoteIdentifier(columns.get(index).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  Stream<Attribute> listAttributes() {
    return IntStream.range(0, columns.size()).mapToObj(index -> new Attribute(this, index));
  }

  List<TableDescriptor.CheckConstraint> listChecks() {
    return kind == Kind.TABLE && relation instanceof TableDescriptor table
        ? Stream.concat(
                table.checks().stream(),
                Stream.ofNullable(DistributionConstraint.describeTable(table)))
            .toList()
        : List.of();
  }

  long getOwnerOid() {
    return isUserDefined()
        ? policy.getAccessList(relation.name()).ownerId()
        : DatabaseState.OWNER_OID;
  }

  String getOwnerName() {
    return new AccessPrinter(policy).getRoleName(getOwnerOid());
  }

  /** Returns the access list of a column or of the whole relation, or null if it has none. */
  @Nullable List<String> findAccessItems(int columnIndex) {
    return isUserDefined() && kind != Kind.INDEX
        ? new AccessPrinter(policy).formatItems(relation, columnIndex)
        : null;
  }

  @Nullable String findComment() {
    return findComment(
        kind == Kind.INDEX ? RelationComments.formatIndexKey(name) : RelationComments.RELATION_KEY);
  }

  @Nullable String findComment(String partKey) {
    return isUserDefined() ? policy.getComments(relation.name()).get(partKey) : null;
  }
}
