package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.ZoneReference;
import io.lepanto.operator.function.DateTimeParts.Part;
import io.lepanto.operator.function.DateTimeTemplate.Field;
import io.lepanto.operator.function.DateTimeTemplate.Literal;
import io.lepanto.operator.function.DateTimeTemplate.Token;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Scans one text for {@code to_date} or {@code to_timestamp}. */
final class DateTimeTemplateReader {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern GROUPED_YEAR =
      Pattern.compile("\\s*([+-]?\\d+),\\s*(\\d{1,3}|[+-]\\d{1,2})");
  private static final Pattern GREGORIAN_FIELD = Pattern.compile("D+|MM|MON.*|RM|W+|Y.*");
  private static final int MAX_ABBREVIATION_LENGTH = 6;

  private final String text;
  private final SessionZone sessionZone;
  private final DateTimeParts parts;
  private int index;
  private boolean isFixedFormat;
  private boolean precedesDigits;

  /** The characters skipped since the last field, minus the template's characters since then. */
  private int surplusCount;

  private DateTimeTemplateReader(String text, SessionZone sessionZone) {
    this.text = text;
    this.sessionZone = sessionZone;
    parts = new DateTimeParts(text, sessionZone.id());
  }

  /** Reads until either the text or the template ends. */
  static DateTimeParts readParts(DateTimeTemplate template, String text, SessionZone sessionZone) {
    DateTimeTemplateReader reader = new DateTimeTemplateReader(text, sessionZone);
    List<Token> tokens = template.tokens();
    for (int tokenIndex = 0;
        tokenIndex < tokens.size() && reader.index < text.length();
        tokenIndex++) {
      reader.precedesDigits =
          tokenIndex + 1 < tokens.size() && startsWithDigit(tokens.get(tokenIndex + 1));
      reader.readToken(tokens.get(tokenIndex), tokenIndex == 0);
    }
    return reader.parts;
  }

  private static boolean startsWithDigit(Token token) {
    return switch (token) {
      case Field field -> field.isNumeric();
      case Literal literal ->
          !literal.text().isEmpty() && Character.isDigit(literal.text().charAt(0));
    };
  }

  private void readToken(Token token, boolean isFirst) {
    if (token instanceof Field field) {
      isFixedFormat |= field.name().equals("FX");
      skipSpaces();
      readField(field);
      surplusCount = 0;
      skipSpaces();
    } else if (token instanceof Literal literal) {
      if (isFirst) {
        skipSpaces();
      }
      literal
          .text()
          .codePoints()
          .forEach(character -> skipLiteral(!literal.isQuoted() && isSeparator(character)));
    }
  }

  /** A separator may be missing from the text, and any other literal skips what stands there. */
  private void skipLiteral(boolean isSeparator) {
    if (!isFixedFormat && (isSeparator ? !isSeparator(peekCharacter()) : surplusCount > 0)) {
      surplusCount--;
    } else {
      skipCharacter();
    }
  }

  private static boolean isSeparator(int character) {
    return isSpace(character)
        || (character > ' ' && character <= '~' && !Character.isLetterOrDigit(character));
  }

  private static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private int peekCharacter() {
    return index < text.length() ? text.codePointAt(index) : 0;
  }

  private void skipCharacter() {
    index = Math.min(text.length(), index + Character.charCount(peekCharacter()));
  }

  private void skipSpaces() {
    for (; !isFixedFormat && isSpace(peekCharacter()); index++) {
      surplusCount++;
    }
  }

  private void readField(Field field) {
    if (field.name().startsWith("I") || GREGORIAN_FIELD.matcher(field.name()).matches()) {
      parts.setCalendar(field.name().startsWith("I"));
    }
    switch (field.name()) {
      case "FX" -> {}
      case "AM", "PM" -> readName(field, Part.IS_AFTERNOON, List.of("AM", "PM"), 0);
      case "A.M.", "P.M." -> readName(field, Part.IS_AFTERNOON, List.of("A.M.", "P.M."), 0);
      case "AD", "BC" -> readName(field, Part.IS_BEFORE_CHRIST, List.of("AD", "BC"), 0);
      case "A.D.", "B.C." -> readName(field, Part.IS_BEFORE_CHRIST, List.of("A.D.", "B.C."), 0);
      case "MONTH", "MON" -> readName(field, Part.MONTH, DateTimeTemplate.MONTH_NAMES, 1);
      case "DAY", "DY" -> readName(field, Part.WEEKDAY, DateTimeTemplate.DAY_NAMES, 1);
      case "RM" -> readName(field, Part.MONTH, DateTimeTemplate.ROMAN_MONTHS, 1);
      case "TZ" -> readZone(field);
      case "OF", "TZH" -> readOffset(field);
      case "TZM" -> parts.setValue(Part.OFFSET_MINUTES, readInteger(field), field);
      default -> {
        readNumericField(field);
        field.ordinalSuffix().chars().forEach(_ -> skipCharacter());
      }
    }
  }

  /** Reads the longest of {@code names} that is next. The first has {@code firstValue}. */
  private void readName(Field field, Part part, List<String> names, int firstValue) {
    boolean isAbbreviated = field.name().equals("MON") || field.name().equals("DY");
    // Of two Roman numerals with a common prefix, the longer is the later one.
    for (int nameIndex = names.size() - 1; nameIndex >= 0; nameIndex--) {
      int length = isAbbreviated ? 3 : names.get(nameIndex).length();
      if (text.regionMatches(true, index, names.get(nameIndex), 0, length)) {
        index += length;
        parts.setValue(part, firstValue + nameIndex, field);
        return;
      }
    }
    throw createValueError(field);
  }

  private void readZone(Field field) {
    if (!Character.isLetter(peekCharacter())) {
      readOffset(field);
      return;
    }
    for (int end = Math.min(text.length(), index + MAX_ABBREVIATION_LENGTH); end > index; end--) {
      ZoneReference zone = ZoneReference.findAbbreviation(text.substring(index, end), sessionZone);
      if (zone != null) {
        index = end;
        parts.setZone(zone);
        return;
      }
    }
    throw createValueError(field);
  }

  /** Reads a signed offset. A minus sign may have been skipped as a separator. */
  private void readOffset(Field field) {
    boolean hasSign = "+- ".indexOf(peekCharacter()) >= 0;
    index += hasSign ? 1 : 0;
    parts.setOffsetSign((hasSign || surplusCount > 0) && text.charAt(index - 1) == '-' ? -1 : 1);
    parts.setValue(Part.OFFSET_HOURS, readInteger(field), field);
    if (!field.name().equals("TZH") && peekCharacter() == ':') {
      index++;
      parts.setValue(Part.OFFSET_MINUTES, readInteger(field), field);
    }
  }

  private void readNumericField(Field field) {
    int start = index;
    int value = field.name().equals("Y,YYY") ? readGroupedYear(field) : readInteger(field);
    int length = index - start;
    Part part = getPart(field.name());
    if (field.isFraction()) {
      int fullLength = part == Part.MILLISECOND ? 3 : 6;
      value *= (int) Numerics.getPowerOfTen(Math.max(0, fullLength - length));
    } else if (field.name().equals("ID")) {
      value = value >= 7 ? 1 : value + 1;
    } else if (part == Part.YEAR && field.getWidth() < 4 && length < 4) {
      // The year is the one nearest to 2020.
      value += value < 70 ? 2000 : value < 100 ? 1900 : value < 520 ? 2000 : 1000;
    }
    if (part != null) {
      parts.setValue(part, value, field);
    }
  }

  /** Returns null for the quarter, which is read and ignored. */
  private static @Nullable Part getPart(String fieldName) {
    return switch (fieldName) {
      case "Q" -> null;
      case "CC" -> Part.CENTURY;
      case "MM" -> Part.MONTH;
      case "WW", "IW" -> Part.WEEK_OF_YEAR;
      case "W" -> Part.WEEK_OF_MONTH;
      case "J" -> Part.JULIAN_DAY;
      case "DDD", "IDDD" -> Part.DAY_OF_YEAR;
      case "DD" -> Part.DAY_OF_MONTH;
      case "D", "ID" -> Part.WEEKDAY;
      case "HH24", "HH12", "HH" -> Part.HOUR;
      case "MI" -> Part.MINUTE;
      case "SS" -> Part.SECOND;
      case "SSSS", "SSSSS" -> Part.SECOND_OF_DAY;
      case "MS" -> Part.MILLISECOND;
      case "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> Part.MICROSECOND;
      default -> Part.YEAR;
    };
  }

  private int readGroupedYear(Field field) {
    Matcher year = GROUPED_YEAR.matcher(text).region(index, text.length());
    if (!year.lookingAt()) {
      throw createValueError(field);
    }
    index = year.end();
    return checkRange(Double.parseDouble(year.group(1)) * 1000 + Integer.parseInt(year.group(2)));
  }

  /** Reads all digits, or exactly the field's width if other digits follow in the template. */
  private int readInteger(Field field) {
    boolean hasFixedWidth =
        precedesDigits && !field.isFillMode() && field.ordinalSuffix().isEmpty();
    while (isSpace(peekCharacter())) {
      index++;
    }
    int end = hasFixedWidth ? index + field.getWidth() : text.length();
    Matcher number = INTEGER.matcher(text).region(index, Math.min(end, text.length()));
    if (!number.lookingAt() || (hasFixedWidth && number.end() < end)) {
      throw createValueError(field);
    }
    index = number.end();
    return checkRange(Double.parseDouble(number.group()));
  }

  private int checkRange(double value) {
    if (value != (int) value) {
      throw DateTimes.createFieldRangeError(text);
    }
    return (int) value;
  }

  private DatabaseException createValueError(Field field) {
    return new DatabaseException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"%s\" for \"%s\"".formatted(text.substring(index), field.spelling()));
  }
}
