package io.lepanto.common.type;

import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * A value of the TimeZone setting, which also defines abbreviations for the session's input.
 *
 * @param abbreviation the name that a POSIX specification gives its offset, such as {@code IST} in
 *     {@code IST-5:30}, or null
 */
public record SessionZone(ZoneId id, @Nullable String abbreviation) {
  public static final SessionZone UTC = of(ZoneOffset.UTC);

  public static SessionZone of(ZoneId id) {
    return new SessionZone(id, null);
  }

  /** Returns the zone that has {@code name} in any letter case, or fails with 22023. */
  public static SessionZone parseName(String name) {
    return new SessionZone(TimeZones.parseZone(name), TimeZones.findPosixAbbreviation(name));
  }
}
