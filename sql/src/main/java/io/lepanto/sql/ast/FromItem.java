package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element of a {@code FROM} clause. */
public sealed interface FromItem {
  /** A table, view or common table expression. */
  record Table(RelationName name, @Nullable Alias alias) implements FromItem {}

  /** A parenthesized query. */
  record Subquery(Query query, boolean isLateral, @Nullable Alias alias) implements FromItem {}

  /** A function call, such as {@code generate_series(1, 10)}. */
  record TableFunction(
      ValueExpression.FunctionCall call, boolean hasOrdinality, @Nullable Alias alias)
      implements FromItem {}

  /** A join. A cross join is an inner join that has no condition of any kind. */
  record Join(
      JoinKind kind,
      FromItem left,
      FromItem right,
      boolean isNatural,
      List<Identifier> using,
      @Nullable ValueExpression condition)
      implements FromItem {}

  /** A parenthesized join whose alias hides the names of its inputs. */
  record AliasedJoin(FromItem join, Alias alias) implements FromItem {}

  /** The kind of a {@link Join}. */
  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  /** A table alias with new names for the leading {@code columns}. */
  record Alias(String name, List<Identifier> columns) {}
}
