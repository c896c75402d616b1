package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The abbreviations of time zones. The JDK's copy of the IANA database omits them, so those of a
 * region come from Joda-Time's copy.
 */
final class ZoneAbbreviations {
  /** The abbreviations that every session knows, after the offset or region that defines them. */
  private static final String DEFAULT_MEANINGS =
      """
      -10:00 HST TAHT; -09:30 MART; -09:00 AKST GAMT; -08:00 AKDT PST; -07:00 MST PDT;
      -06:00 CST GALT MDT; -05:00 ACT CDT COT EST PET; -04:00 AMT AST BOT EDT; -03:30 NFT NST;
      -03:00 ADT BRA BRT CLST GFT PMST PYST UYT WGT; -02:30 NDT; -02:00 BRST FNT PMDT UYST WGST;
      -01:00 AZOT EGT FNST; +00:00 AZOST EGST GMT UCT UT UTC WET Z ZULU;
      +01:00 BST CET MET MEZ WAT WETDST; +02:00 BDST CEST CETDST EET IST MEST MESZ METDST SAST;
      +03:00 EAT EEST EETDST FET IDT; +03:30 IRT; +04:00 MSD MUT RET SCT; +04:30 AFT;
      +05:00 MUST MVT PKT TFT TJT UZT; +05:45 NPT; +06:00 ALMT BDT BTT KGST PKST UZST XJT YEKST;
      +06:30 MMT; +07:00 ALMST CXT ICT WAST; +08:00 AWST BNT BORT CCT HKT MYT PHT WADT;
      +08:45 ACWST; +09:00 AWSST JAYT JST KST PWT ULAST WDT; +09:30 ACST CAST;
      +10:00 AEST CHUT DDUT KDT LIGT MPT PGT TRUT YAPT; +10:30 ACDT ACSST CADT LHST SADT;
      +11:00 AEDT AESST PONT VUT; +12:00 FJT GILT MHT NZST NZT TVT WAKT WFT; +12:45 CHAST;
      +13:00 FJST NZDT TOT; +13:45 CHADT; America/Argentina/Buenos_Aires ARST ART;
      America/Asuncion PYT; America/Caracas VET; America/Guyana GYT; America/Santiago CLT;
      Antarctica/Davis DAVT; Antarctica/Mawson MAWT; Asia/Anadyr ANAST ANAT; Asia/Ashgabat TMT;
      Asia/Baku AZST AZT; Asia/Bishkek KGT; Asia/Colombo LKT; Asia/Irkutsk IRKST IRKT;
      Asia/Kamchatka PETST PETT; Asia/Krasnoyarsk KRAST KRAT; Asia/Magadan MAGST MAGT;
      Asia/Novosibirsk NOVST NOVT; Asia/Omsk OMSST OMST; Asia/Singapore SGT;
      Asia/Tbilisi GEST GET; Asia/Ulaanbaatar ULAT; Asia/Vladivostok VLAST VLAT;
      Asia/Yakutsk YAKST YAKT; Asia/Yekaterinburg YEKT; Asia/Yerevan AMST;
      Atlantic/Stanley FKST FKT; Australia/Lord_Howe LHDT; Europe/Moscow MSK;
      Europe/Volgograd VOLT; Indian/Chagos IOT; Pacific/Easter EASST EAST; Pacific/Fakaofo TKT;
      Pacific/Kiritimati LINT; Pacific/Kosrae KOST; Pacific/Niue NUT; Pacific/Rarotonga CKT
      """;

  /** By then, every region has used all of its abbreviations. */
  private static final long HISTORY_END_MILLIS =
      Instant.parse("2050-01-01T00:00:00Z").toEpochMilli();

  private static final long HISTORY_START_MILLIS =
      Instant.parse("1800-01-01T00:00:00Z").toEpochMilli();

  private static final Map<String, String> DEFAULT_ZONE_IDS = parseDefaultMeanings();
  private static final Map<ZoneId, Map<String, ZoneReference>> MEANINGS_BY_REGION =
      new ConcurrentHashMap<>();

  private ZoneAbbreviations() {}

  /** Returns the meaning of an upper-case {@code abbreviation}, or null. */
  static @Nullable ZoneReference findMeaning(String abbreviation, ZoneId sessionZone) {
    ZoneReference sessionMeaning = getMeanings(sessionZone).get(abbreviation);
    String defaultZoneId = DEFAULT_ZONE_IDS.get(abbreviation);
    if (sessionMeaning != null || defaultZoneId == null) {
      return sessionMeaning;
    }
    ZoneId zone = ZoneId.of(defaultZoneId);
    return getMeanings(zone).getOrDefault(abbreviation, ZoneReference.of(zone));
  }

  /** Fails with 0A000 where the two copies of the database have different offsets. */
  static String getAbbreviation(ZoneId region, long instant) {
    long unixMillis = Math.floorDiv(instant, 1000) + DateTimes.EPOCH_SECOND * 1000;
    DateTimeZone history = findHistory(region);
    if (history == null
        || history.getOffset(unixMillis) / 1000 != DateTimes.getOffsetSeconds(instant, region)) {
      throw DatabaseException.createUnsupported(
          "the abbreviation of time zone %s at %s"
              .formatted(region, Instant.ofEpochMilli(unixMillis)));
    }
    return history.getNameKey(unixMillis);
  }

  private static Map<String, ZoneReference> getMeanings(ZoneId zone) {
    return zone instanceof ZoneOffset || zone.equals(TimeZones.UNKNOWN)
        ? Map.of()
        : MEANINGS_BY_REGION.computeIfAbsent(zone, ZoneAbbreviations::readMeanings);
  }

  private static @Nullable DateTimeZone findHistory(ZoneId region) {
    return DateTimeZone.getProvider().getZone(region.getId());
  }

  private static Map<String, ZoneReference> readMeanings(ZoneId region) {
    Map<String, ZoneReference> meanings = new HashMap<>();
    DateTimeZone history = findHistory(region);
    long unixMillis = HISTORY_START_MILLIS;
    while (history != null && unixMillis < HISTORY_END_MILLIS) {
      long instant = DateTimes.convertUnixMicros(unixMillis * 1000);
      int offsetSeconds = DateTimes.getOffsetSeconds(instant, region);
      // The copies differ in local mean time and other periods before 1970. The JDK's is decisive.
      if (meanings.isEmpty() || offsetSeconds == history.getOffset(unixMillis) / 1000) {
        meanings
            .computeIfAbsent(
                history.getNameKey(unixMillis), _ -> new ZoneReference(region, new TreeMap<>()))
            .offsets()
            .put(instant, ZoneOffset.ofTotalSeconds(offsetSeconds));
      }
      long transitionMillis = history.nextTransition(unixMillis);
      unixMillis = transitionMillis == unixMillis ? HISTORY_END_MILLIS : transitionMillis;
    }
    meanings.replaceAll(
        (_, meaning) ->
            Set.copyOf(meaning.offsets().values()).size() == 1
                ? ZoneReference.of(meaning.offsets().firstEntry().getValue())
                : meaning);
    return meanings;
  }

  private static Map<String, String> parseDefaultMeanings() {
    Map<String, String> zoneIds = new HashMap<>();
    for (String entry : DEFAULT_MEANINGS.split(";", -1)) {
      List<String> words = List.of(entry.strip().split(" ", -1));
      words.stream().skip(1).forEach(abbreviation -> zoneIds.put(abbreviation, words.getFirst()));
    }
    return zoneIds;
  }
}
