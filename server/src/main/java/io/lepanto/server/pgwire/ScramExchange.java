package io.lepanto.server.pgwire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.lepanto.catalog.security.ScramVerifier;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.server.security.Authenticator;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
final class ScramExchange {
  private static final ScramMechanism MECHANISM = ScramVerifier.MECHANISM;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_BYTES = 18;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(?<signed>.*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final ScramVerifier verifier;
  private final @Nullable SessionRole role;
  private final String clientFirstBare;
  private final String serverFirst;
  private final String expectedFinalPrefix;

  ScramExchange(Authenticator.Account account, String clientFirst) {
    verifier = account.verifier();
    role = account.role();
    Matcher matcher = matchMessage(CLIENT_FIRST, clientFirst);
    byte[] serverNonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(serverNonce);
    String nonce = matcher.group("nonce") + encodeBase64(serverNonce);
    String channelBinding = encodeBase64(matcher.group("header").getBytes(StandardCharsets.UTF_8));
    clientFirstBare = matcher.group("bare");
    serverFirst =
        "r=" + nonce + ",s=" + encodeBase64(verifier.salt()) + ",i=" + verifier.iterationCount();
    expectedFinalPrefix = "c=" + channelBinding + ",r=" + nonce + ",";
  }

  String getServerFirst() {
    return serverFirst;
  }

  /** {@code serverFinal} goes to the client. */
  record Login(SessionRole role, String serverFinal) {}

  /** An unknown user and a wrong password fail alike. */
  Login verifyProof(String userName, String clientFinal) {
    Matcher matcher = matchMessage(CLIENT_FINAL, clientFinal);
    if (!clientFinal.startsWith(expectedFinalPrefix)) {
      throw MessageReader.createViolation("SCRAM channel binding or nonce does not match");
    }
    String transcript = clientFirstBare + "," + serverFirst + "," + matcher.group("signed");
    byte[] proof = Base64.getDecoder().decode(matcher.group("proof"));
    if (!ScramFunctions.verifyClientProof(MECHANISM, proof, verifier.storedKey(), transcript)
        || role == null) {
      throw new DatabaseException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"%s\"".formatted(userName));
    }
    return new Login(
        role,
        "v="
            + encodeBase64(
                ScramFunctions.serverSignature(MECHANISM, verifier.serverKey(), transcript)));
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
