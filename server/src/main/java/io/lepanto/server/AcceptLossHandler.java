package io.lepanto.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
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
 * Serves {@code POST /accept-loss?fragment=F}. Only the built-in superuser may use it, since other
 * roles are in the catalog, which may be unavailable or about to lose changes.
 */
public final class AcceptLossHandler implements HttpHandler {
  public static final String PATH = "/accept-loss";

  private static final Pattern REQUEST = Pattern.compile("POST " + PATH + "\\?fragment=(\\d{1,9})");

  private final ReplicationService replication;
  private final byte[] expectedAuthorization;

  AcceptLossHandler(ReplicationService replication, String password) {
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
        HttpResponses.sendText(
            exchange, HttpURLConnection.HTTP_BAD_REQUEST, "expected POST " + PATH + "?fragment=F");
      } else if (replication.acceptLoss(Integer.parseInt(request.group(1))).join()) {
        HttpResponses.sendText(exchange, HttpURLConnection.HTTP_OK, "accepted");
      } else {
        HttpResponses.sendText(
            exchange, HttpURLConnection.HTTP_CONFLICT, "this node is not refusing that fragment");
      }
    }
  }
}
