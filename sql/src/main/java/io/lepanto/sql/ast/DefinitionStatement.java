package io.lepanto.sql.ast;

import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.TableProperties;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog or empties tables. */
public sealed interface DefinitionStatement extends Statement {
  /** Returns whether it also drops what depends on the objects that it drops. */
  default boolean isCascade() {
    return false;
  }

  /** {@code CREATE TABLE}. Column constraints other than NOT NULL are in {@code constraints}. */
  record CreateTable(
      RelationName name,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      List<Constraint> constraints,
      @Nullable Distribution distribution,
      TableProperties.CommitAction commitAction)
      implements DefinitionStatement {}

  /** {@code CREATE TABLE AS}. {@code hasData} is false for {@code WITH NO DATA}. */
  record CreateTableAs(
      RelationName name,
      boolean ifNotExists,
      List<Identifier> columns,
      Query query,
      boolean hasData,
      @Nullable Distribution distribution,
      TableProperties.CommitAction commitAction)
      implements DefinitionStatement {}

  /** {@code CREATE [OR REPLACE] VIEW}. {@code queryText} is the source text of {@code query}. */
  record CreateView(
      RelationName name, boolean orReplace, List<Identifier> columns, Query query, String queryText)
      implements DefinitionStatement {}

  /** {@code DROP TABLE} or {@code DROP VIEW}. */
  record Drop(boolean isView, List<RelationName> names, boolean ifExists, boolean isCascade)
      implements DefinitionStatement {}

  /** A statement that builds indexes of an existing table. */
  sealed interface IndexBuild extends DefinitionStatement {
    boolean isConcurrent();
  }

  /** {@code CREATE INDEX}. */
  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      RelationName table,
      boolean isUnique,
      List<Identifier> columns,
      List<Identifier> includedColumns,
      boolean isConcurrent)
      implements IndexBuild {}

  /** {@code REINDEX TABLE} or {@code REINDEX INDEX}. */
  record Reindex(boolean isTable, RelationName name, boolean isConcurrent) implements IndexBuild {}

  /**
   * {@code COMMENT}.
   *
   * @param kindName the keyword after ON, in lower case
   * @param part the column or the constraint
   * @param text empty to remove the comment
   */
  record Comment(String kindName, RelationName relation, @Nullable Identifier part, String text)
      implements DefinitionStatement {}

  /** {@code DROP INDEX}. */
  record DropIndex(List<RelationName> names, boolean ifExists, boolean isCascade)
      implements DefinitionStatement {}

  /** {@code CREATE SEQUENCE}. */
  record CreateSequence(RelationName name, boolean ifNotExists, SequenceOptions options)
      implements DefinitionStatement {}

  /** {@code ALTER SEQUENCE}. */
  record AlterSequence(RelationName name, boolean ifExists, SequenceOptions options)
      implements DefinitionStatement {}

  /** {@code DROP SEQUENCE}. */
  record DropSequences(List<RelationName> names, boolean ifExists, boolean isCascade)
      implements DefinitionStatement {}

  /** {@code DISCARD TEMP}, or with {@code isCommit} the effect of all ON COMMIT clauses. */
  record DiscardTemporary(boolean isCommit) implements DefinitionStatement {
    @Override
    public boolean isCascade() {
      return true;
    }
  }

  /** {@code TRUNCATE}. */
  record Truncate(List<RelationName> names, boolean restartsIdentity, boolean isCascade)
      implements DefinitionStatement {}

  /** {@code ALTER TABLE}. */
  record AlterTable(RelationName name, boolean ifExists, List<Alteration> alterations)
      implements DefinitionStatement {
    @Override
    public boolean isCascade() {
      return alterations.stream()
          .anyMatch(
              alteration ->
                  (alteration instanceof DropColumn column && column.isCascade)
                      || (alteration instanceof DropConstraint constraint && constraint.isCascade));
    }
  }

  /** {@code RENAME} of {@code column} or {@code constraint}, or else of {@code relation} itself. */
  record Rename(
      Command command,
      RelationName relation,
      boolean ifExists,
      @Nullable Identifier column,
      @Nullable String constraint,
      String newName)
      implements DefinitionStatement {
    /** The keyword after {@code ALTER}. */
    public enum Command {
      TABLE,
      VIEW,
      INDEX,
      SEQUENCE
    }
  }

  /** One action of {@code ALTER TABLE}. */
  sealed interface Alteration {}

  /** {@code ADD COLUMN}. */
  record AddColumn(ColumnDefinition column, List<Constraint> constraints, boolean ifNotExists)
      implements Alteration {}

  /** {@code DROP COLUMN}. */
  record DropColumn(Identifier column, boolean ifExists, boolean isCascade) implements Alteration {}

  /** {@code ADD} with a table constraint. */
  record AddConstraint(Constraint constraint, boolean isNotValid) implements Alteration {}

  /** {@code DROP CONSTRAINT}. */
  record DropConstraint(String name, boolean ifExists, boolean isCascade) implements Alteration {}

  /** {@code VALIDATE CONSTRAINT}. */
  record ValidateConstraint(String name) implements Alteration {}

  /** {@code SET DEFAULT}, or {@code DROP DEFAULT} if {@code defaultValue} is null. */
  record AlterDefault(Identifier column, @Nullable SourceExpression defaultValue)
      implements Alteration {}

  /** {@code SET NOT NULL} or {@code DROP NOT NULL}. */
  record AlterNullability(Identifier column, boolean isNullable) implements Alteration {}

  /** {@code ADD GENERATED}. */
  record AddIdentity(Identifier column, IdentityClause clause) implements Alteration {}

  /** {@code SET GENERATED} unless the identity of {@code clause} is NONE, and sequence options. */
  record AlterIdentity(Identifier column, IdentityClause clause) implements Alteration {}

  /** {@code DROP IDENTITY}. */
  record DropIdentity(Identifier column, boolean ifExists) implements Alteration {}

  /** A column of a new table. */
  record ColumnDefinition(
      Identifier name,
      TypeName type,
      boolean isNotNull,
      @Nullable SourceExpression defaultValue,
      @Nullable IdentityClause identity) {}

  /** {@code GENERATED ... AS IDENTITY}. */
  record IdentityClause(TableProperties.Identity identity, SequenceOptions options) {}

  /**
   * The options of a sequence.
   *
   * @param values by their first keyword other than NO. Null selects the default, and CYCLE is 1.
   * @param name that of SEQUENCE NAME
   */
  record SequenceOptions(
      Map<String, @Nullable Long> values,
      @Nullable TypeName type,
      @Nullable SequenceOwner owner,
      @Nullable RelationName name) {
    public static final SequenceOptions NONE =
        new SequenceOptions(Collections.<String, @Nullable Long>emptyMap(), null, null, null);
  }

  /** {@code OWNED BY}. {@code table} is null for NONE. */
  record SequenceOwner(@Nullable RelationName table, Identifier column) {}

  /** An expression together with its source text. */
  record SourceExpression(ValueExpression expression, String text) {}

  /** A table constraint. {@code name} is null unless the statement names the constraint. */
  sealed interface Constraint {}

  /** {@code PRIMARY KEY} or {@code UNIQUE}. */
  record KeyConstraint(
      @Nullable String name, boolean isPrimary, List<Identifier> columns, int position)
      implements Constraint {}

  /** {@code FOREIGN KEY} or {@code REFERENCES}. No {@code parentColumns} mean the primary key. */
  record ForeignKeyConstraint(
      @Nullable String name,
      List<Identifier> columns,
      RelationName parent,
      List<Identifier> parentColumns,
      ForeignKey.Action onUpdate,
      ForeignKey.Action onDelete)
      implements Constraint {}

  /** {@code CHECK}. */
  record CheckConstraint(@Nullable String name, SourceExpression condition) implements Constraint {}

  /** A {@code DISTRIBUTED} clause. {@code columns} is empty unless it is {@code DISTRIBUTED BY}. */
  record Distribution(boolean isReplicated, List<Identifier> columns, int position) {}
}
