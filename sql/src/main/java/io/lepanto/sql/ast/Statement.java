package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One parsed statement. Identifiers are already case-folded. In every syntax tree type, {@code
 * position} is the one-based character index in the text that was parsed.
 */
public sealed interface Statement
    permits DataStatement,
        DefinitionStatement,
        AccessStatement,
        TransactionStatement,
        CursorStatement,
        SessionStatement,
        Statement.Explain,
        Statement.Copy,
        Statement.Call,
        Statement.LockTables,
        Statement.Prepare,
        Statement.Execute,
        Statement.Maintenance {

  /** {@code EXPLAIN}. The parser refuses options that these components do not express. */
  record Explain(DataStatement statement, boolean isAnalyze, boolean isVerbose)
      implements Statement {}

  /**
   * {@code COPY ... FROM STDIN} or {@code COPY ... TO STDOUT}.
   *
   * @param table the table, or null if {@code query} is the source
   * @param columns the column list, empty for all columns
   * @param options the options under the names of the parenthesized syntax, such as {@code format}
   */
  record Copy(
      @Nullable RelationName table,
      List<Identifier> columns,
      @Nullable DataStatement query,
      boolean isFrom,
      List<Option> options)
      implements Statement {}

  /**
   * {@code VACUUM} or {@code ANALYZE}.
   *
   * @param tables the named tables, empty for all tables
   */
  record Maintenance(boolean isVacuum, List<RelationName> tables) implements Statement {}

  /** {@code CALL} of a built-in procedure, with the text of its constant arguments. */
  record Call(String name, List<String> arguments) implements Statement {}

  /** {@code LOCK TABLE}. {@code mode} has the keywords before MODE, in upper case. */
  record LockTables(List<RelationName> tables, String mode, boolean waits) implements Statement {
    public boolean isAccessShare() {
      return mode.equals("ACCESS SHARE");
    }

    public boolean excludesWriters() {
      return !isAccessShare() && !mode.startsWith("ROW");
    }
  }

  /** {@code PREPARE}. */
  record Prepare(String name, List<TypeName> parameterTypes, DataStatement statement)
      implements Statement {}

  /** {@code EXECUTE}. */
  record Execute(String name, List<ValueExpression> arguments) implements Statement {}
}
