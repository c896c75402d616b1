package io.lepanto.sql.ast;

import java.util.List;

/** An element of a {@code GROUP BY} clause. Each element denotes a list of grouping sets. */
public sealed interface GroupingElement {
  /** One expression, or a parenthesized and possibly empty list. */
  record Keys(List<ValueExpression> expressions) implements GroupingElement {}

  /** {@code ROLLUP}. */
  record Rollup(List<Keys> elements) implements GroupingElement {}

  /** {@code CUBE}. */
  record Cube(List<Keys> elements) implements GroupingElement {}

  /** {@code GROUPING SETS}. */
  record Sets(List<GroupingElement> elements) implements GroupingElement {}
}
