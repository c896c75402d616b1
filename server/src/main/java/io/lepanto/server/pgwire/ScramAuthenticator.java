package io.lepanto.server.pgwire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server side of SCRAM-SHA-256 (RFC 5802) for one user, without channel binding.
 *
 * <p>The key derivation runs once, so a login costs the node only a few HMACs. Every node of a
 * cluster announces the same salt, which lets a client reuse its own derived keys.
 */
public final class ScramAuthenticator {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 18;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(?<signed>.*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final String userName;
  private final byte[] salt;
  private final byte[] storedKey;
  private final byte[] serverKey;
  private final SecureRandom random = new SecureRandom();

  public ScramAuthenticator(String userName, String password, byte[] clusterSecret) {
    this.userName = userName;
    byte[] saltLabel = ("SCRAM salt of " + userName).getBytes(StandardCharsets.UTF_8);
    salt = Arrays.copyOf(ScramFunctions.hmac(MECHANISM, clusterSecret, saltLabel), SALT_BYTES);
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATION_COUNT);
    storedKey =
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword));
    serverKey = ScramFunctions.serverKey(MECHANISM, saltedPassword);
  }

  /** The state between the two client messages. {@code serverFirst} goes to the client. */
  record Challenge(String clientFirstBare, String serverFirst, String expectedFinalPrefix) {}

  Challenge createChallenge(String clientFirst) {
    Matcher matcher = matchMessage(CLIENT_FIRST, clientFirst);
    byte[] serverNonce = new byte[NONCE_BYTES];
    random.nextBytes(serverNonce);
    String nonce = matcher.group("nonce") + encodeBase64(serverNonce);
    String channelBinding = encodeBase64(matcher.group("header").getBytes(StandardCharsets.UTF_8));
    return new Challenge(
        matcher.group("bare"),
        "r=" + nonce + ",s=" + encodeBase64(salt) + ",i=" + ITERATION_COUNT,
        "c=" + channelBinding + ",r=" + nonce + ",");
  }

  /** Returns the server-final message. An unknown user and a wrong password fail alike. */
  String verifyProof(String claimedUserName, Challenge challenge, String clientFinal) {
    Matcher matcher = matchMessage(CLIENT_FINAL, clientFinal);
    if (!clientFinal.startsWith(challenge.expectedFinalPrefix())) {
      throw MessageReader.createViolation("SCRAM channel binding or nonce does not match");
    }
    String transcript =
        challenge.clientFirstBare() + "," + challenge.serverFirst() + "," + matcher.group("signed");
    byte[] proof = Base64.getDecoder().decode(matcher.group("proof"));
    if (!ScramFunctions.verifyClientProof(MECHANISM, proof, storedKey, transcript)
        || !claimedUserName.equals(userName)) {
      throw new DatabaseException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"%s\"".formatted(claimedUserName));
    }
    return "v=" + encodeBase64(ScramFunctions.serverSignature(MECHANISM, serverKey, transcript));
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw MessageReader.createViolation("malformed SCRAM message");
    }
    return matcher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
