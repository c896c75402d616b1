package io.lepanto.catalog.security;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a server stores in place of a password, for SCRAM-SHA-256 (RFC 5802). */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  public static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  public static final int DEFAULT_ITERATION_COUNT = 4096;
  public static final int SALT_BYTES = 16;

  private static final String PREFIX = "SCRAM-SHA-256$";
  private static final Pattern TEXT_FORMAT =
      Pattern.compile(
          "SCRAM-SHA-256\\$(\\d{1,9}):((?:[A-Za-z0-9+/]{4}){2,32}(?:[A-Za-z0-9+/]{2}[A-Za-z0-9+/=]=)?)\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");
  private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");
  private static final int MAX_ITERATION_COUNT = 100_000;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Returns the text of a verifier for {@code password}, which may already be such a text. */
  public static String encodePassword(String password) {
    if (password.startsWith(PREFIX)) {
      return parseVerifier(password).formatText();
    } else if (MD5_HASH.matcher(password).matches()) {
      throw DatabaseException.createUnsupported("an MD5 password hash");
    }
    byte[] salt = new byte[SALT_BYTES];
    RANDOM.nextBytes(salt);
    return deriveVerifier(password, salt, DEFAULT_ITERATION_COUNT).formatText();
  }

  /** Parses PostgreSQL's format: {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}. */
  public static ScramVerifier parseVerifier(String text) {
    Matcher matcher = TEXT_FORMAT.matcher(text);
    int iterationCount = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
    if (iterationCount < DEFAULT_ITERATION_COUNT || iterationCount > MAX_ITERATION_COUNT) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the password is not a valid SCRAM verifier with %d to %d iterations"
              .formatted(DEFAULT_ITERATION_COUNT, MAX_ITERATION_COUNT));
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return new ScramVerifier(
        iterationCount,
        decoder.decode(matcher.group(2)),
        decoder.decode(matcher.group(3)),
        decoder.decode(matcher.group(4)));
  }

  /** Takes about a millisecond, so it must not run on the event loop. */
  public static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount);
    return new ScramVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
        ScramFunctions.serverKey(MECHANISM, saltedPassword));
  }

  public boolean matchesPassword(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(
            storedKey, deriveVerifier(password, salt, iterationCount).storedKey);
  }

  @Override
  public String toString() {
    return "ScramVerifier[hidden]";
  }

  private String formatText() {
    Base64.Encoder encoder = Base64.getEncoder();
    return "%s%d:%s$%s:%s"
        .formatted(
            PREFIX,
            iterationCount,
            encoder.encodeToString(salt),
            encoder.encodeToString(storedKey),
            encoder.encodeToString(serverKey));
  }
}
