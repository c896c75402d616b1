package io.lepanto.sql.analyzer.query;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.OperatorCall;
import io.lepanto.sql.ast.ValueExpression.TypeCast;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Constant;
import java.util.List;
import java.util.Set;

/**
 * Evaluates on bigints the idioms that pass through {@code bit(n)}, for n up to 64, such as {@code
 * bit_count((a & b)::bit(64))} and {@code ('x' || digits)::bit(32)::int}. No value has a bit type,
 * so a bit string must be consumed at once: by {@code bit_count}, or by a cast to an integer or
 * text.
 */
final class BitStringAnalyzer {
  private static final Set<String> BITWISE_OPERATORS = Set.of("&", "|", "#");

  private final ExpressionAnalyzer expressions;
  private final FunctionAnalyzer functions;

  /** A bit string in the low {@code length} bits of a bigint, whose other bits are zero. */
  private record Bits(Expression value, int length) {}

  BitStringAnalyzer(ExpressionAnalyzer expressions, FunctionAnalyzer functions) {
    this.expressions = expressions;
    this.functions = functions;
  }

  /** Returns whether {@code expression} is a cast to {@code bit(n)}, or a combination of such. */
  static boolean isBitString(ValueExpression expression) {
    return switch (expression) {
      case TypeCast cast ->
          cast.type().name().equals("bit")
              && !cast.type().isArray()
              && cast.type().modifiers().size() == 1;
      case OperatorCall call ->
          BITWISE_OPERATORS.contains(call.symbol())
              && call.operands().size() == 2
              && call.operands().stream().allMatch(BitStringAnalyzer::isBitString);
      default -> false;
    };
  }

  Expression countBits(ValueExpression bitString) {
    return functions.createCall(
        "bit_count", List.of(analyzeBits(bitString).value()), bitString.position());
  }

  /**
   * Returns {@code bitString} as text or as a bigint, from which the cast to {@code type} is exact.
   */
  Expression prepareCast(ValueExpression bitString, DataType type) {
    Bits bits = analyzeBits(bitString);
    int position = bitString.position();
    if (TypeRules.getCategory(type) == TypeRules.Category.STRING) {
      return functions.createCall(
          "lepanto_format_bits", List.of(bits.value(), createInteger(bits.length())), position);
    } else if (type.kind() == TypeKind.BIGINT) {
      return bits.value();
    } else if (type.kind() != TypeKind.INTEGER || bits.length() > Integer.SIZE) {
      throw AnalysisErrors.createUnsupported(
          "a cast from bit(%d) to %s".formatted(bits.length(), type), position);
    }
    // The 32nd bit is the sign.
    Expression shifted =
        functions.createCall("<<", List.of(bits.value(), createInteger(Integer.SIZE)), position);
    return functions.createCall(">>", List.of(shifted, createInteger(Integer.SIZE)), position);
  }

  private Bits analyzeBits(ValueExpression expression) {
    int position = expression.position();
    if (expression instanceof OperatorCall call) {
      Bits left = analyzeBits(call.operands().getFirst());
      Bits right = analyzeBits(call.operands().getLast());
      if (left.length() != right.length()) {
        throw AnalysisErrors.createUnsupported(
            "an operator on bit strings of different lengths", position);
      }
      return new Bits(
          functions.createCall(call.symbol(), List.of(left.value(), right.value()), position),
          left.length());
    }
    TypeCast cast = (TypeCast) expression;
    int length = cast.type().modifiers().getFirst();
    Expression source = expressions.analyzeValue(cast.operand());
    boolean isText = TypeRules.getCategory(source.type()) == TypeRules.Category.STRING;
    if (length < 1 || length > Long.SIZE || !(isText || TypeRules.isInteger(source.type()))) {
      throw AnalysisErrors.createUnsupported(
          "a cast from %s to bit(%d)".formatted(source.type(), length), position);
    }
    Expression mask = new Constant(DataType.BIGINT, -1L >>> (Long.SIZE - length));
    return new Bits(
        isText
            ? functions.createCall(
                "lepanto_parse_bits", List.of(source, createInteger(length)), position)
            : functions.createCall("&", List.of(source, mask), position),
        length);
  }

  private static Expression createInteger(long value) {
    return new Constant(DataType.INTEGER, value);
  }
}
