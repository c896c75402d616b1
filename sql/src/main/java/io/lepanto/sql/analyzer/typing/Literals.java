package io.lepanto.sql.analyzer.typing;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.ast.ValueExpression.NumberLiteral;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Constant;
import java.math.BigInteger;
import java.time.ZoneOffset;

/** Converts the constants of SQL text to typed values. */
public final class Literals {
  private static final int MAX_BIGINT_TEXT_LENGTH = 20;

  private Literals() {}

  /** Returns an integer, a bigint or a numeric, whichever is the first that holds the value. */
  public static Expression parseNumber(NumberLiteral literal) {
    String text = literal.text();
    if (text.length() <= MAX_BIGINT_TEXT_LENGTH
        && text.chars().allMatch(digit -> digit == '-' || Character.isDigit(digit))) {
      BigInteger value = new BigInteger(text);
      if (value.bitLength() < Long.SIZE) {
        return new Constant(
            value.bitLength() < Integer.SIZE ? DataType.INTEGER : DataType.BIGINT,
            value.longValue());
      }
    }
    return parseString(ByteString.encodeUtf8(text), DataType.NUMERIC, literal.position());
  }

  /** Parses {@code text} with the input function of {@code type}, which has no modifiers. */
  static Expression parseString(ByteString text, DataType type, int position) {
    // A cached plan serves sessions in every time zone, so a timestamptz is parsed again at run
    // time.
    boolean dependsOnTimeZone = type.getScalarType().kind() == TypeKind.TIMESTAMPTZ;
    try {
      Object value =
          TypeCodec.of(type, dependsOnTimeZone ? TimeZones.UNKNOWN : ZoneOffset.UTC)
              .parseText(text.getBytes(), 0, text.getLength());
      return dependsOnTimeZone
          ? new Cast(new Constant(DataType.TEXT, text), type, true)
          : new Constant(type, value);
    } catch (DatabaseException e) {
      throw AnalysisErrors.addPosition(e, position);
    }
  }

  public static Expression createEmptyArray(DataType type) {
    return parseString(ByteString.encodeUtf8("{}"), type, AnalysisErrors.NO_POSITION);
  }
}
