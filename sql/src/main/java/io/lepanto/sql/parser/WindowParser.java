package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.WindowSpecification;
import io.lepanto.sql.ast.WindowSpecification.Frame;
import io.lepanto.sql.ast.WindowSpecification.FrameBound;
import io.lepanto.sql.plan.WindowCall.BoundKind;
import io.lepanto.sql.plan.WindowCall.FrameUnit;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses window specifications and checks that their frame bounds are in order. */
final class WindowParser {
  private static final Set<String> FRAME_UNITS = Set.of("rows", "range", "groups");

  private final TokenStream tokens;
  private final ExpressionParser expressions;

  WindowParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  /** Parses what follows the keyword OVER. */
  WindowSpecification parseOver() {
    if (tokens.isAt("(")) {
      return parseSpecification();
    }
    Identifier name = tokens.readIdentifier();
    return new WindowSpecification(name, true, List.of(), List.of(), null, name.position());
  }

  WindowSpecification parseSpecification() {
    int position = tokens.getPosition();
    tokens.expectTokens("(");
    boolean hasBase =
        tokens.isAtIdentifier() && !tokens.isAt("partition") && !tokens.isAtAny(FRAME_UNITS);
    Identifier baseName = hasBase ? tokens.readIdentifier() : null;
    List<ValueExpression> partitionBy =
        tokens.acceptTokens("partition", "by") ? expressions.parseExpressionList() : List.of();
    List<SortItem> orderBy = expressions.parseOrderBy();
    Frame frame = tokens.isAtAny(FRAME_UNITS) ? parseFrame() : null;
    tokens.expectTokens(")");
    return new WindowSpecification(baseName, false, partitionBy, orderBy, frame, position);
  }

  private Frame parseFrame() {
    FrameUnit unit = FrameUnit.valueOf(tokens.readLabel().toUpperCase(Locale.ROOT));
    boolean hasEnd = tokens.acceptTokens("between");
    int position = tokens.getPosition();
    FrameBound start = parseBound();
    if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING) {
      throw createFrameError("frame start cannot be UNBOUNDED FOLLOWING", position);
    }
    FrameBound end = new FrameBound(BoundKind.CURRENT_ROW, null);
    if (hasEnd) {
      tokens.expectTokens("and");
      position = tokens.getPosition();
      end = parseBound();
    }
    if (end.kind() == BoundKind.UNBOUNDED_PRECEDING) {
      throw createFrameError("frame end cannot be UNBOUNDED PRECEDING", position);
    }
    if (start.kind().compareTo(end.kind()) > 0) {
      String startRow = start.kind() == BoundKind.CURRENT_ROW ? "current" : "following";
      throw createFrameError(
          "frame starting from " + startRow + " row cannot have preceding rows", position);
    }
    tokens.acceptTokens("exclude", "no", "others");
    tokens.refuseFeature(tokens.isAt("exclude"), "EXCLUDE in a window frame");
    return new Frame(unit, start, end);
  }

  private FrameBound parseBound() {
    if (tokens.acceptTokens("current", "row")) {
      return new FrameBound(BoundKind.CURRENT_ROW, null);
    }
    ValueExpression offset =
        tokens.acceptTokens("unbounded") ? null : expressions.parseExpression();
    if (tokens.expectAny("preceding", "following").equals("preceding")) {
      return new FrameBound(
          offset == null ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.PRECEDING, offset);
    }
    return new FrameBound(
        offset == null ? BoundKind.UNBOUNDED_FOLLOWING : BoundKind.FOLLOWING, offset);
  }

  private static DatabaseException createFrameError(String message, int position) {
    return new DatabaseException(SqlState.WINDOWING_ERROR, message).withPosition(position);
  }
}
