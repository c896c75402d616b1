package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.parser.Identifiers;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that write or read text according to a template, and those that quote it. */
final class FormatFunctions {
  /**
   * A specifier of {@code format}: argument position, left alignment, width, the position of a
   * width that is an argument, and type.
   */
  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:(\\d{1,4})\\$)?(-++)?(\\d{1,7}|\\*(?:(\\d{1,4})\\$)?)?(.?)");

  private FormatFunctions() {}

  static void define(Definitions functions) {
    functions.define("to_char(timestamp, text) text stable", FormatFunctions::formatTimestamp);
    functions.define("to_char(timestamptz, text) text stable", FormatFunctions::formatTimestamp);
    functions.define(
        "to_timestamp(text, text) timestamptz stable", call -> readParts(call).computeInstant());
    functions.define("to_date(text, text) date stable", call -> readParts(call).computeDate());
    functions.define(
        "to_char(interval, text) text stable",
        call ->
            call.getText(1).isEmpty()
                ? null
                : DateTimeTemplateWriter.formatInterval(getTemplate(call), call.getInterval(0)));
    for (String type : List.of("int4", "int8")) {
      functions.define(
          "to_char(" + type + ", text) text stable",
          call -> formatNumber(call, BigDecimal.valueOf(call.getLong(0))));
    }
    functions.define(
        "to_char(numeric, text) text stable", call -> formatNumber(call, call.getDecimal(0)));
    functions.define(
        "to_char(float4, text) text stable", call -> formatFloat(call, Casts.REAL_DIGITS));
    functions.define(
        "to_char(float8, text) text stable", call -> formatFloat(call, Casts.DOUBLE_DIGITS));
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
    boolean hasZone = call.getType(0).kind() == TypeKind.TIMESTAMPTZ;
    return DateTimeTemplateWriter.formatTimestamp(
        getTemplate(call),
        timestamp,
        DateTimeArithmetic.getZone(call, 0),
        hasZone ? call.getContext().timeZone() : null);
  }

  private static DateTimeTemplate getTemplate(Arguments call) {
    return call.getParsed(1, DateTimeTemplate::parseTemplate);
  }

  private static DateTimeParts readParts(Arguments call) {
    return DateTimeTemplateReader.readParts(
        getTemplate(call), call.getText(0), call.getSessionZone());
  }

  private static String formatFloat(Arguments call, MathContext digits) {
    return call.getParsed(1, NumberTemplate::new)
        .formatFloat(call.getDouble(0), digits.getPrecision());
  }

  private static String formatNumber(Arguments call, BigDecimal value) {
    return call.getParsed(1, NumberTemplate::new).formatDecimal(value);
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
      String widthText = Objects.requireNonNullElse(specifier.group(3), "0");
      if (widthText.startsWith("*")) {
        argumentIndex = selectArgument(call, specifier.group(4), argumentIndex);
        widthText = call.isNull(argumentIndex) ? "0" : call.formatText(argumentIndex);
      }
      long width = (Long) TypeCodec.of(DataType.INTEGER, call.getTimeZone()).parseText(widthText);
      argumentIndex = selectArgument(call, specifier.group(1), argumentIndex);
      String text = formatArgument(call, argumentIndex, specifier.group(5));
      String padding =
          " "
              .repeat(
                  RowKernel.checkLength(
                      Math.max(0, Math.abs(width) - text.codePointCount(0, text.length()))));
      boolean alignsLeft = specifier.group(2) != null || width < 0;
      RowKernel.checkLength(result.append(alignsLeft ? text + padding : padding + text).length());
    }
    return specifier.appendTail(result).toString();
  }

  /** Returns the index of the argument at {@code position}, or without one, of the next. */
  private static int selectArgument(Arguments call, @Nullable String position, int previousIndex) {
    int index = position == null ? previousIndex + 1 : Integer.parseInt(position);
    if (index == 0 || index >= call.getCount()) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
    }
    return index;
  }

  private static String formatArgument(Arguments call, int index, String type) {
    if (!List.of("s", "I", "L").contains(type)) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unrecognized format() type specifier \"" + type + "\"");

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
