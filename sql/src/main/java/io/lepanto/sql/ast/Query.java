package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT, VALUES or set operation with the clauses that apply to its whole result.
 *
 * @param locking the {@code FOR UPDATE} or {@code FOR SHARE} clause
 */
public record Query(
    List<CommonTable> with,
    Body body,
    List<SortItem> orderBy,
    @Nullable ValueExpression limit,
    @Nullable ValueExpression offset,
    @Nullable Locking locking)
    implements DataStatement {

  /** Creates a query that consists of {@code body} alone. */
  public Query(Body body) {
    this(List.of(), body, List.of(), null, null, null);
  }

  /** The part of a query that produces its rows. */
  public sealed interface Body {}

  /** A {@code SELECT}. {@code groupBy} is empty if the clause is absent. */
  public record Select(
      boolean isDistinct,
      List<ValueExpression> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable ValueExpression where,
      List<GroupingElement> groupBy,
      @Nullable ValueExpression having,
      List<NamedWindow> windows)
      implements Body {

    /** Returns {@code SELECT items FROM table}. */
    public static Select createTableQuery(List<SelectItem> items, RelationName table) {
      List<FromItem> from = List.of(new FromItem.Table(table, null));
      return new Select(false, List.of(), items, from, null, List.of(), null, List.of());
    }
  }

  /** A {@code VALUES} list. */
  public record Values(List<List<ValueExpression>> rows) implements Body {}

  /** {@code UNION}, {@code INTERSECT} or {@code EXCEPT}. */
  public record SetOperation(SetOperator operator, boolean isAll, Query left, Query right)
      implements Body {}

  /** The operator of a {@link SetOperation}. */
  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** An element of a {@code WITH} clause. {@code isRecursive} is that clause's keyword. */
  public record CommonTable(
      Identifier name,
      List<Identifier> columns,
      boolean isMaterialized,
      boolean isRecursive,
      Query query) {}

  /** An element of a {@code WINDOW} clause. */
  public record NamedWindow(Identifier name, WindowSpecification window) {}

  /** A row-locking clause such as "FOR UPDATE". {@code tables} is its {@code OF} list. */
  public record Locking(String clause, List<Identifier> tables) {}
}
