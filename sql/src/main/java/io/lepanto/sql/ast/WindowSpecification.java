package io.lepanto.sql.ast;

import io.lepanto.sql.plan.WindowCall.BoundKind;
import io.lepanto.sql.plan.WindowCall.FrameUnit;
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

  /** One end of a frame. Only {@code PRECEDING} and {@code FOLLOWING} have an offset. */
  public record FrameBound(BoundKind kind, @Nullable ValueExpression offset) {}
}
