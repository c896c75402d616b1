package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import io.lepanto.sql.parser.Identifiers;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that write or read text according to a template, and those that quote it. */
final class FormatFunctions {
  /** A specifier of {@code format}: argument position, left alignment, width and type. */
  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:(\\d{1,4})\\$)?(-)?(\\d{1,7})?(.?)");

  private FormatFunctions() {}

  static void define(Definitions functions) {
    functions.define("to_char(timestamp, text) text stable", FormatFunctions::formatTimestamp);
    functions.define("to_char(timestamptz, text) text stable", FormatFunctions::formatTimestamp);
    functions.define(
        "to_timestamp(text, text) timestamptz stable",
        call -> parseTimestamp(call, call.getTimeZone()));
    functions.define(
        "to_date(text, text) date stable",
        call -> DateTimes.convertTimestampToDate(parseTimestamp(call, ZoneOffset.UTC)));
    for (String type : List.of("int4", "int8")) {
      functions.define(
          "to_char(" + type + ", text) text stable",
          call -> formatNumber(call, BigDecimal.valueOf(call.getLong(0))));
    }
    functions.define(
        "to_char(numeric, text) text stable", call -> formatNumber(call, call.getDecimal(0)));
    functions.define(
        "to_char(float8, text) text stable",
        call ->
            formatNumber(call, Casts.convertToDecimal(call.getDouble(0), MathContext.DECIMAL64)));
    functions.defineNullable("format(text) text", FormatFunctions::formatArguments);
    functions.defineNullable("format(text, any...) text stable", FormatFunctions::formatArguments);
    functions.define(
        "quote_ident(text) text", call -> Identifiers.quoteIdentifier(call.getText(0)));
    functions.define(
        "quote_literal(any) text stable", call -> quoteLiteral(Casts.convertToText(call, 0)));
    functions.defineNullable(
        "quote_nullable(any) text stable",
        call -> call.isNull(0) ? "NULL" : quoteLiteral(Casts.convertToText(call, 0)));
  }

  private static @Nullable String formatTimestamp(Arguments call) {
    long timestamp = call.getLong(0);
    if (!DateTimes.isFiniteTimestamp(timestamp) || call.getText(1).isEmpty()) {
      return null;
    }
    return call.getParsed(1, DateTimeTemplate::new)
        .format(timestamp, DateTimeArithmetic.getZone(call, 0));
  }

  private static long parseTimestamp(Arguments call, ZoneId zone) {
    return call.getParsed(1, DateTimeTemplate::new).parse(call.getText(0), zone);
  }

  private static String formatNumber(Arguments call, BigDecimal value) {
    return call.getParsed(1, NumberTemplate::new).format(value);
  }

  private static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static @Nullable String formatArguments(Arguments call) {
    if (call.isNull(0)) {
      return null;
    }
    Matcher specifier = SPECIFIER.matcher(call.getText(0));
    StringBuilder result = new StringBuilder();
    int argumentIndex = 0;
    while (specifier.find()) {
      specifier.appendReplacement(result, "");
      if (specifier.group().equals("%%")) {
        result.append('%');
        continue;
      }
      argumentIndex =
          specifier.group(1) == null ? argumentIndex + 1 : Integer.parseInt(specifier.group(1));
      String text = formatArgument(call, argumentIndex, specifier.group(4));
      int width = specifier.group(3) == null ? 0 : Integer.parseInt(specifier.group(3));
      String padding = " ".repeat(Math.max(0, width - text.codePointCount(0, text.length())));
      RowKernel.checkLength(
          result.append(specifier.group(2) == null ? padding + text : text + padding).length());
    }
    return specifier.appendTail(result).toString();
  }

  private static String formatArgument(Arguments call, int index, String type) {
    if (!List.of("s", "I", "L").contains(type)) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unrecognized format() type specifier \"" + type + "\"");
    } else if (index == 0 || index >= call.getCount()) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
    } else if (call.isNull(index) && type.equals("I")) {
      throw new DatabaseException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
    }
    return switch (type) {
      case "s" -> call.isNull(index) ? "" : call.formatText(index);
      case "L" -> call.isNull(index) ? "NULL" : quoteLiteral(call.formatText(index));
      default -> Identifiers.quoteIdentifier(call.formatText(index));
    };
  }
}
