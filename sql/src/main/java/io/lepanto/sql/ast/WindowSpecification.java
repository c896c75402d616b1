package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of an {@code OVER} clause or a window definition.
 *
 * @param baseName the named window that this one extends
 * @param isReference true for {@code OVER name}, which unlike {@code OVER (name)} keeps the frame
 */
public record WindowSpecification(
    @Nullable Identifier baseName,
    boolean isReference,
    List<ValueExpression> partitionBy,
    List<SortItem> orderBy,
    @Nullable Frame frame,
    int position) {

  /** A frame clause. */
  public record Frame(FrameUnit unit, FrameBound start, FrameBound end) {}

  /** What the offsets of a frame count. */
  public enum FrameUnit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** One end of a frame. Only {@code PRECEDING} and {@code FOLLOWING} have an offset. */
  public record FrameBound(BoundKind kind, @Nullable ValueExpression offset) {}

  /** The kinds of frame bound, in row order. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}
