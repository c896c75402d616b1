package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.DefinitionStatement.ForeignKeyConstraint;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Resolves the foreign keys that DDL declares, and plans their validation. */
record ForeignKeyAnalyzer(AnalysisContext context) {
  private static final List<Set<TypeKind>> EQUALLY_ENCODED_KINDS =
      List.of(
          Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT),
          Set.of(TypeKind.TEXT, TypeKind.VARCHAR));

  /** {@code child} has all its columns and unique keys, since it may be its own parent. */
  ForeignKey resolveKey(TableDescriptor child, ForeignKeyConstraint constraint, Validity validity) {
    context.addCreatedRelation(child);
    Relation relation = context.getRelation(constraint.parent());
    DefinitionAnalyzer.checkKind(relation, false);
    TableDescriptor parent = (TableDescriptor) relation;
    if (TemporaryNames.isTemporary(child.name()) != TemporaryNames.isTemporary(parent.name())) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "constraints on %1$s tables may reference only %1$s tables"
              .formatted(TemporaryNames.isTemporary(child.name()) ? "temporary" : "permanent"));
    }
    List<Integer> columns = resolveColumns(child, constraint.columns());
    if (constraint.parentColumns().isEmpty() && !parent.hasPrimaryKey()) {
      throw createError(
          SqlState.UNDEFINED_OBJECT,
          "there is no primary key for referenced table \"%s\"".formatted(parent.name()));
    }
    List<Integer> parentColumns =
        constraint.parentColumns().isEmpty()
            ? parent.schema().keyColumns()
            : resolveColumns(parent, constraint.parentColumns());
    ForeignKey key =
        new ForeignKey(
            "",
            columns,
            parent.name(),
            parentColumns,
            constraint.onUpdate(),
            constraint.onDelete(),
            validity);
    if (key.findUniqueKey(parent) == null) {
      throw createError(
          SqlState.INVALID_FOREIGN_KEY,
          "there is no unique constraint matching given keys for referenced table \"%s\""
              .formatted(parent.name()));
    } else if (columns.size() != parentColumns.size()) {
      throw createError(
          SqlState.INVALID_FOREIGN_KEY,
          "number of referencing and referenced columns for foreign key disagree");
    }
    for (int index = 0; index < columns.size(); index++) {
      checkTypes(
          child.columns().get(columns.get(index)), parent.columns().get(parentColumns.get(index)));
    }
    return key;
  }

  /**
   * Adds a validation of each key that becomes valid when {@code before} changes to {@code after}.
   * Returns those that writes do not enforce yet.
   */
  List<ForeignKey> planValidations(
      DefinitionAnalyzer definitions, TableDescriptor before, TableDescriptor after) {
    List<ForeignKey> pending = new ArrayList<>();
    List<ForeignKey> previous = before.properties().foreignKeys();
    boolean isCopied = before.schema().tableId() != after.schema().tableId();
    for (ForeignKey key : after.properties().foreignKeys()) {
      List<Integer> addedColumns =
          key.columns().stream().filter(index -> index >= before.columns().size()).toList();
      boolean isAlwaysNull =
          !isCopied
              && addedColumns.stream()
                  .anyMatch(index -> after.schema().columns().get(index).missingValue() == null);
      if (key.validity() != Validity.VALID || previous.contains(key) || isAlwaysNull) {
        continue;
      }
      boolean isOwnParent = key.parentName().equals(after.name());
      TableDescriptor child = before;
      if (isCopied
          || !addedColumns.isEmpty()
          || (isOwnParent && key.findUniqueKey(before) == null)) {
        child = after;
        definitions.forbidStaging();
      } else if (!previous.contains(key.withValidity(Validity.NOT_VALID))) {
        pending.add(key.withValidity(Validity.PENDING));
      }
      addValidation(
          definitions,
          key,
          child,
          isOwnParent ? child : (TableDescriptor) context.getStoredRelation(key.parentName()));
    }
    return pending;
  }

  private void addValidation(
      DefinitionAnalyzer definitions,
      ForeignKey key,
      TableDescriptor child,
      TableDescriptor parent) {
    PlanNode.Scan rows = context.createScan(child);
    PlanNode.Scan parentRows = context.createScan(parent);
    List<Column> columns = WritePlanner.selectByIndex(rows.columns(), key.columns());
    List<Expression> values = Expressions.createReferences(columns);
    List<Expression> parentValues =
        Expressions.selectReferences(parentRows.columns(), key.parentColumns());
    definitions.addValidation(
        RowSource.createJoin(
            JoinType.ANTI,
            ReferencePlanner.selectDistinctKeys(rows, columns, columns),
            parentRows,
            Expressions.combineOperands(
                true,
                ReferencePlanner.compareValues(
                    Expression.ComparisonOperator.EQUAL, values, parentValues))),
        columns,
        ReferencePlanner.describeKey(key, child));
  }

  private static List<Integer> resolveColumns(TableDescriptor table, List<Identifier> names) {
    return names.stream().map(name -> WritePlanner.resolveColumn(table, name)).toList();
  }

  /** A value of the child must be usable as a key of the parent without a conversion. */
  private static void checkTypes(ColumnDescriptor column, ColumnDescriptor parentColumn) {
    List<TypeKind> kinds = List.of(column.type().kind(), parentColumn.type().kind());
    if (TypeRules.getBaseType(column.type()).equals(TypeRules.getBaseType(parentColumn.type()))
        || EQUALLY_ENCODED_KINDS.stream().anyMatch(group -> group.containsAll(kinds))) {
      return;
    }
    String subject =
        "a foreign key from column \"%s\" of type %s to column \"%s\" of type %s"
            .formatted(column.name(), column.type(), parentColumn.name(), parentColumn.type());
    throw TypeRules.getCategory(column.type()) == TypeRules.getCategory(parentColumn.type())
        ? DatabaseException.createUnsupported(subject)
        : createError(SqlState.DATATYPE_MISMATCH, subject + " cannot be implemented");
  }
}
