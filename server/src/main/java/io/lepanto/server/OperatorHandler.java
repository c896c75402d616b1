package io.lepanto.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.lepanto.common.codec.ClusterVersion;
import io.lepanto.replication.ReplicationService;
import io.lepanto.server.console.HttpResponses;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves {@code POST /accept-loss?fragment=F} and {@code POST /finalize?version=V}. Only the
 * built-in superuser may use them, since other roles are in the catalog, which may be unavailable
 * or about to lose changes.
 */
public final class OperatorHandler implements HttpHandler {
  public static final String ACCEPT_LOSS_PATH = "/accept-loss";
  public static final String FINALIZE_PATH = "/finalize";

  private static final Pattern REQUEST =
      Pattern.compile(
          "POST (?:%s\\?fragment|(%s)\\?version)=(\\d{1,9})"
              .formatted(ACCEPT_LOSS_PATH, FINALIZE_PATH));

  private final ReplicationService replication;
  private final byte[] expectedAuthorization;

  OperatorHandler(ReplicationService replication, String password) {
    this.replication = replication;
    expectedAuthorization = formatAuthorization(password).getBytes(UTF_8);
  }

  /** Returns the {@code Authorization} header for the built-in superuser's {@code password}. */
  public static String formatAuthorization(String password) {
    return "Basic " + Base64.getEncoder().encodeToString(("lepanto:" + password).getBytes(UTF_8));
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String authorization =
          Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
      Matcher request =
          REQUEST.matcher(exchange.getRequestMethod() + " " + exchange.getRequestURI());
      if (!MessageDigest.isEqual(authorization.getBytes(UTF_8), expectedAuthorization)) {
        HttpResponses.sendText(
            exchange,
            HttpURLConnection.HTTP_UNAUTHORIZED,
            "the password of the role lepanto is required");
      } else if (!request.matches()) {
        HttpResponses.sendText(exchange, HttpURLConnection.HTTP_BAD_REQUEST, "expected " + REQUEST);
      } else if (runCommand(request.group(1) != null, Integer.parseInt(request.group(2)))) {
        HttpResponses.sendText(exchange, HttpURLConnection.HTTP_OK, "accepted");
      } else {
        HttpResponses.sendText(
            exchange, HttpURLConnection.HTTP_CONFLICT, "the argument does not apply to this node");
      }
    }
  }

  /** Returns false for a fragment that is not refused here, or a version that is not supported. */
  private boolean runCommand(boolean isFinalization, int argument) {
    if (!isFinalization) {
      return replication.acceptLoss(argument).join();
    } else if (argument > ClusterVersion.getNewest()) {
      return false;
    }
    ClusterVersion.activateVersion(argument);
    return true;
  }
}
