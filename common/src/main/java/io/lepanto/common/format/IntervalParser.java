package io.lepanto.common.format;

import static io.lepanto.common.format.DateTimeSyntaxException.checkSyntax;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.TimeField;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses an interval in PostgreSQL's, the SQL standard's or ISO 8601's style. */
final class IntervalParser {
  /** A whole quantity, and then months (group 3) or a fraction (group 4). */
  private static final Pattern QUANTITY = Pattern.compile("([+-]?)(\\d*)(?:-(\\d*)|(\\.\\d*))?");

  private static final String ISO_NUMBER = "(-?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d+)?)";
  private static final Pattern ISO_DESIGNATED = Pattern.compile("\\G" + ISO_NUMBER + "([A-Z])");

  /** The date or the time of an ISO 8601 interval. */
  private record IsoSection(
      Map<String, TimeField> unitsByDesignator,
      List<TimeField> units,
      Pattern basicSyntax,
      Pattern extendedSyntax) {}

  private static final IsoSection ISO_DATE =
      new IsoSection(
          Map.of(
              "Y", TimeField.YEAR, "M", TimeField.MONTH, "W", TimeField.WEEK, "D", TimeField.DAY),
          List.of(TimeField.YEAR, TimeField.MONTH, TimeField.DAY),
          Pattern.compile("-?(\\d{4})(\\d\\d)(\\d\\d)(\\.\\d*)?"),
          Pattern.compile("#(?:-#(?:-#)?)?".replace("#", ISO_NUMBER)));

  private static final IsoSection ISO_TIME =
      new IsoSection(
          Map.of("H", TimeField.HOUR, "M", TimeField.MINUTE, "S", TimeField.SECOND),
          List.of(TimeField.HOUR, TimeField.MINUTE, TimeField.SECOND),
          Pattern.compile("-?(\\d\\d)(\\d\\d)(\\d\\d)(\\.\\d*)?"),
          Pattern.compile("#(?::#(?::#)?)?".replace("#", ISO_NUMBER)));

  private final Set<TimeField> usedUnits = EnumSet.noneOf(TimeField.class);
  private int years;
  private int months;
  private int days;
  private long microseconds;

  private IntervalParser() {}

  /**
   * Returns the interval that {@code text} denotes.
   *
   * @throws DateTimeSyntaxException if it is malformed
   * @throws ArithmeticException if a field is out of range
   */
  static Interval parseInterval(String text) {
    IntervalParser parser = new IntervalParser();
    if (text.startsWith("P")
        && text.length() > 1
        && text.length() <= DateTimeToken.MAX_TEXT_LENGTH) {
      String[] sections = text.substring(1).split("T", -1);
      for (int index = 0; index < sections.length; index++) {
        parser.readIsoSection(sections[index], index == 0 ? ISO_DATE : ISO_TIME);
      }
    } else {
      parser.readTokens(DateTimeToken.splitText(text));
    }
    return Interval.create(
        (long) parser.years * Interval.MONTHS_PER_YEAR + parser.months,
        parser.days,
        parser.microseconds);
  }

  /** Reads from right to left, because a quantity precedes its unit. */
  private void readTokens(List<DateTimeToken> tokens) {
    boolean isNegated = !tokens.isEmpty() && tokens.getLast().text().equals("ago");
    TimeField unit = isNegated ? null : TimeField.SECOND;
    boolean expectsQuantity = false;
    for (DateTimeToken token : tokens.subList(0, tokens.size() - (isNegated ? 1 : 0)).reversed()) {
      boolean isUnit = token.kind() == DateTimeToken.Kind.WORD;
      if (isUnit) {
        if (tokens.size() == 1 && token.text().matches("[+-]?infinity")) {
          throw DatabaseException.createUnsupported("an infinite interval");
        }
        unit = TimeField.findByName(token.text());
        checkSyntax(unit != null && !expectsQuantity);
      } else if (token.text().contains(":")) {
        readTime(token.text());
        unit = TimeField.DAY;
      } else {
        unit = readQuantity(token.text(), unit);
      }
      expectsQuantity = isUnit;
    }
    checkSyntax(!usedUnits.isEmpty() && !expectsQuantity);
    if (isNegated) {
      years = Math.negateExact(years);
      months = Math.negateExact(months);
      days = Math.negateExact(days);
      microseconds = Math.negateExact(microseconds);
    }
  }

  /** As in PostgreSQL, a time replaces the fraction of any days that follow it. */
  private void readTime(String text) {
    long magnitude = DateTimeToken.parseTime(text.replaceFirst("^[+-]", ""));
    microseconds = text.startsWith("-") ? -magnitude : magnitude;
    EnumSet.range(TimeField.MICROSECOND, TimeField.HOUR).forEach(this::markUnitUsed);
  }

  /** Reads a quantity of {@code unit}, and returns the unit of a bare number before it. */
  private TimeField readQuantity(String text, @Nullable TimeField unit) {
    Matcher quantity = QUANTITY.matcher(text);
    checkSyntax(quantity.matches());
    int sign = text.startsWith("-") ? -1 : 1;
    long whole = DateTimeToken.parseDigits(quantity.group(1) + quantity.group(2));
    if (quantity.group(3) != null) {
      long monthOfYear = DateTimeToken.parseDigits(quantity.group(3));
      if (monthOfYear >= Interval.MONTHS_PER_YEAR) {
        throw new ArithmeticException("the months exceed 11: field=" + text);
      }
      addQuantity(
          TimeField.MONTH,
          Math.addExact(Math.multiplyExact(whole, Interval.MONTHS_PER_YEAR), sign * monthOfYear),
          0);
      markUnitUsed(TimeField.MONTH);
      return TimeField.MONTH;
    } else if (unit == null || unit == TimeField.QUARTER || unit.getLength() == null) {
      throw new DateTimeSyntaxException();
    }
    double fraction = sign * DateTimeToken.parseFraction(quantity.group(4));
    addQuantity(unit, whole, fraction);
    boolean includesSubseconds = unit == TimeField.SECOND && fraction != 0;
    EnumSet.range(includesSubseconds ? TimeField.MICROSECOND : unit, unit)
        .forEach(this::markUnitUsed);
    return unit == TimeField.HOUR ? TimeField.DAY : unit;
  }

  private void markUnitUsed(TimeField unit) {
    checkSyntax(usedUnits.add(unit));
  }

  private void readIsoSection(String text, IsoSection section) {
    Matcher fields = section.basicSyntax().matcher(text);
    boolean isBasic = fields.matches();
    if (isBasic && fields.group(4) != null) {
      throw DatabaseException.createUnsupported(
          "a fraction in the basic format of an ISO 8601 interval");
    } else if (isBasic || fields.usePattern(section.extendedSyntax()).matches()) {
      String sharedSign = isBasic && text.startsWith("-") ? "-" : "";
      for (int index = 0;
          index < section.units().size() && fields.group(index + 1) != null;
          index++) {
        addIsoQuantity(section.units().get(index), sharedSign + fields.group(index + 1));
      }
      return;
    }
    Matcher field = ISO_DESIGNATED.matcher(text);
    for (int end = 0; end < text.length(); end = field.end()) {
      checkSyntax(field.find() && section.unitsByDesignator().containsKey(field.group(2)));
      addIsoQuantity(
          requireNonNull(section.unitsByDesignator().get(field.group(2))), field.group(1));
    }
  }

  private void addIsoQuantity(TimeField unit, String number) {
    double quantity = Double.parseDouble(number);
    addQuantity(unit, (long) quantity, quantity % 1);
  }

  /** A fraction of years is rounded to months. Any other is carried into the smaller fields. */
  private void addQuantity(TimeField unit, long whole, double fraction) {
    Interval length = requireNonNull(unit.getLength());
    if (length.months() >= Interval.MONTHS_PER_YEAR) {
      int yearCount = length.months() / Interval.MONTHS_PER_YEAR;
      years = addProduct(years, whole, yearCount);
      months =
          Math.addExact(months, (int) Math.rint(fraction * yearCount * Interval.MONTHS_PER_YEAR));
      return;
    }
    double carriedDays = fraction * (length.months() * Interval.DAYS_PER_MONTH + length.days());
    double carriedMicros =
        carriedDays % 1 * (double) DateTimes.MICROS_PER_DAY
            + fraction * (double) length.microseconds();
    long roundedMicros =
        (long) Math.copySign(Math.ceil(Math.abs(carriedMicros) - 0.5), carriedMicros);
    months = addProduct(months, whole, length.months());
    days = Math.addExact(addProduct(days, whole, length.days()), (int) carriedDays);
    microseconds =
        Math.addExact(
            Math.addExact(microseconds, Math.multiplyExact(whole, length.microseconds())),
            roundedMicros);
  }

  private static int addProduct(int sum, long quantity, int factor) {
    return Math.addExact(sum, Math.toIntExact(Math.multiplyExact(quantity, factor)));
  }
}
