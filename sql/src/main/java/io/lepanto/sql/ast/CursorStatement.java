package io.lepanto.sql.ast;

import org.jspecify.annotations.Nullable;

/** A statement on a cursor, or on a portal of the extended protocol. */
public sealed interface CursorStatement extends Statement {
  /** {@code DECLARE}. {@code isNoScroll} is true only if it says {@code NO SCROLL}. */
  record Declare(String name, Query query, boolean isBinary, boolean isNoScroll, boolean isHoldable)
      implements CursorStatement {}

  /** What the count of a {@link Fetch} means. A negative count goes backward. */
  enum Direction {
    /** The number of rows, which is {@code Long.MAX_VALUE} for {@code ALL}. */
    FORWARD,
    /** The number of one row. */
    ABSOLUTE,
    /** The distance to one row. */
    RELATIVE
  }

  /** {@code FETCH} or {@code MOVE}. */
  record Fetch(String name, Direction direction, long count, boolean isMove)
      implements CursorStatement {}

  /** {@code CLOSE}. {@code name} is null for {@code CLOSE ALL}. */
  record Close(@Nullable String name) implements CursorStatement {}
}
