package io.lepanto.common.type;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A time zone as a literal or a function argument names it: a zone itself, or an abbreviation.
 *
 * @param offsets what an abbreviation means in {@code zone} from each timestamptz on; empty if the
 *     rules of {@code zone} apply
 */
public record ZoneReference(ZoneId zone, NavigableMap<Long, ZoneOffset> offsets) {
  public static ZoneReference of(ZoneId zone) {
    return new ZoneReference(zone, Collections.emptyNavigableMap());
  }

  /** Resolves an abbreviation, or else the name of a zone. Fails with 22023 for anything else. */
  public static ZoneReference parseName(String name, SessionZone sessionZone) {
    ZoneReference abbreviation = findAbbreviation(name, sessionZone);
    return abbreviation == null ? of(TimeZones.parseZone(name)) : abbreviation;
  }

  /** Returns the meaning of an abbreviation in {@code sessionZone}, its usual one, or null. */
  public static @Nullable ZoneReference findAbbreviation(String name, SessionZone sessionZone) {
    return name.equalsIgnoreCase(sessionZone.abbreviation())
        ? of(sessionZone.id())
        : ZoneAbbreviations.findMeaning(name.toUpperCase(Locale.ROOT), sessionZone.id());
  }

  /** Converts a timestamptz to the timestamp that clocks in this zone show. */
  public long convertToLocal(long instant) {
    long local = DateTimes.convertToLocal(instant, getZoneAt(instant));
    return DateTimes.isFiniteTimestamp(instant) ? DateTimes.checkTimestamp(local) : local;
  }

  /** Inverts {@link #convertToLocal}. */
  public long convertToInstant(long timestamp) {
    long instant = DateTimes.convertToInstant(timestamp, zone);
    return offsets.isEmpty() ? instant : DateTimes.convertToInstant(timestamp, getZoneAt(instant));
  }

  private ZoneId getZoneAt(long instant) {
    return offsets.isEmpty()
        ? zone
        : Objects.requireNonNullElse(offsets.floorEntry(instant), offsets.firstEntry()).getValue();
  }
}
