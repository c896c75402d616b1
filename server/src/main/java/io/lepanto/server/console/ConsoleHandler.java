package io.lepanto.server.console;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.gson.Gson;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.lepanto.catalog.monitor.ClusterReport;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.server.security.LoginService;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.RoleDescriptor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the console: its page, which holds no data, {@code POST /console/login} with Basic
 * credentials, and with the token from that login {@code GET /console/state}, {@code POST
 * /console/cancel?PID} and {@code POST /console/logout}.
 *
 * <p>All browsers of a node share each report, which costs each other node one request.
 */
public final class ConsoleHandler implements HttpHandler {

  /** Cancels the statement of a session on any node. */
  @FunctionalInterface
  public interface Canceller {
    /** Returns false if there is no such session, and fails if {@code caller} may not cancel it. */
    boolean cancelStatement(Principal caller, int processId);
  }

  private record Asset(String resourceName, String contentType) {}

  private static final Map<String, Asset> ASSETS_BY_PATH =
      Map.of(
          "/", new Asset("index.html", "text/html"),
          "/console/console.css", new Asset("console.css", "text/css"),
          "/console/console.js", new Asset("console.js", "text/javascript"),
          "/console/drawing.js", new Asset("drawing.js", "text/javascript"));
  private static final String SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " form-action 'none'; frame-ancestors 'none'; base-uri 'none'";
  private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);
  private static final int MAX_TOKEN_COUNT = 1000;
  private static final Duration MIN_REPORT_INTERVAL = Duration.ofMillis(900);

  /** Limits this node to 250 requests a second in a large cluster. */
  private static final Duration REPORT_INTERVAL_PER_NODE = Duration.ofMillis(4);

  private static final Gson GSON = new Gson();

  private final int nodeId;
  private final IntFunction<ClusterReport> reportCollector;
  private final Canceller canceller;
  private final LoginService logins;
  private final Cache<String, RoleDescriptor> rolesByToken =
      Caffeine.newBuilder().expireAfterWrite(TOKEN_LIFETIME).maximumSize(MAX_TOKEN_COUNT).build();

  /** Checking a password is slow by design, so logins may use only one core. */
  private final Object loginLock = new Object();

  private byte @Nullable [] lastState;
  private long expiryNanos;

  /** {@code reportCollector} receives the most queries to report for each node. */
  public ConsoleHandler(
      int nodeId,
      IntFunction<ClusterReport> reportCollector,
      Canceller canceller,
      LoginService logins) {
    this.nodeId = nodeId;
    this.reportCollector = reportCollector;
    this.canceller = canceller;
    this.logins = logins;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      switch (exchange.getRequestMethod() + " " + path) {
        case "POST /console/login" -> sendToken(exchange);
        case "POST /console/logout" -> endLogin(exchange);
        case "POST /console/cancel" -> cancelStatement(exchange);
        case "GET /console/state" -> sendState(exchange);
        default -> sendAsset(exchange, ASSETS_BY_PATH.get(path));
      }
    }
  }

  private void sendToken(HttpExchange exchange) throws IOException {
    String[] credentials = decodeCredentials(exchange);
    Optional<RoleDescriptor> role;
    synchronized (loginLock) {
      role =
          credentials.length == 2
              ? logins.verifyPassword(credentials[0], credentials[1])
              : Optional.empty();
    }
    if (role.isEmpty()) {
      HttpResponses.sendText(
          exchange, HttpURLConnection.HTTP_UNAUTHORIZED, "Wrong role or password.");
    } else if (role.flatMap(logins::findPrincipal).filter(Principal::canMonitor).isEmpty()) {
      HttpResponses.sendText(
          exchange,
          HttpURLConnection.HTTP_FORBIDDEN,
          "The role must be a superuser or a member of pg_monitor.");
    } else {
      String token = UUID.randomUUID().toString();
      rolesByToken.put(token, role.get());
      HttpResponses.sendText(exchange, HttpURLConnection.HTTP_OK, token);
    }
  }

  private void endLogin(HttpExchange exchange) throws IOException {
    rolesByToken.invalidate(getAuthorization(exchange, "Bearer "));
    HttpResponses.sendText(exchange, HttpURLConnection.HTTP_OK, "Signed out.");
  }

  /** Returns the current rights of the request's token, or answers with 401 and returns null. */
  private @Nullable Principal authenticateRequest(HttpExchange exchange) throws IOException {
    String token = getAuthorization(exchange, "Bearer ");
    Optional<Principal> caller =
        Optional.ofNullable(rolesByToken.getIfPresent(token))
            .flatMap(logins::findPrincipal)
            .filter(Principal::canMonitor);
    if (caller.isEmpty()) {
      rolesByToken.invalidate(token);
      HttpResponses.sendText(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, "Sign in first.");
    }
    return caller.orElse(null);
  }

  private void cancelStatement(HttpExchange exchange) throws IOException {
    Principal caller = authenticateRequest(exchange);
    if (caller == null) {
      return;
    }
    try {
      boolean isFound =
          canceller.cancelStatement(caller, Integer.parseInt(exchange.getRequestURI().getQuery()));
      HttpResponses.sendText(
          exchange, HttpURLConnection.HTTP_OK, isFound ? "Cancelled." : "The session has ended.");
    } catch (NumberFormatException _) {
      HttpResponses.sendText(
          exchange, HttpURLConnection.HTTP_BAD_REQUEST, "The query string must be a process id.");
    } catch (DatabaseException failure) {
      HttpResponses.sendText(
          exchange,
          failure.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE
              ? HttpURLConnection.HTTP_FORBIDDEN
              : HttpURLConnection.HTTP_UNAVAILABLE,
          failure.getMessage());
    }
  }

  private void sendState(HttpExchange exchange) throws IOException {
    if (authenticateRequest(exchange) == null) {
      return;
    }
    byte[] state = getCompressedState();
    exchange.getResponseHeaders().set("Content-Encoding", "gzip");
    HttpResponses.sendBytes(exchange, HttpURLConnection.HTTP_OK, "application/json", state);
  }

  private synchronized byte[] getCompressedState() throws IOException {
    if (lastState == null || System.nanoTime() - expiryNanos > 0) {
      ClusterReport report = reportCollector.apply(ConsoleState.MAX_QUERY_COUNT);
      String json = GSON.toJson(ConsoleState.describeCluster(nodeId, report));
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (OutputStream output = new GZIPOutputStream(bytes)) {
        output.write(json.getBytes(StandardCharsets.UTF_8));
      }
      lastState = bytes.toByteArray();
      expiryNanos =
          System.nanoTime()
              + Math.max(
                  MIN_REPORT_INTERVAL.toNanos(),
                  REPORT_INTERVAL_PER_NODE.toNanos() * report.placement().getNodeCount());
    }
    return lastState;
  }

  private static void sendAsset(HttpExchange exchange, @Nullable Asset asset) throws IOException {
    if (asset == null || !exchange.getRequestMethod().equals("GET")) {
      HttpResponses.sendText(
          exchange,
          HttpURLConnection.HTTP_NOT_FOUND,
          "the paths are /, /health, /status and /metrics");
      return;
    }
    try (InputStream content =
        requireNonNull(ConsoleHandler.class.getResourceAsStream(asset.resourceName()))) {
      exchange.getResponseHeaders().set("Content-Security-Policy", SECURITY_POLICY);
      HttpResponses.sendBytes(
          exchange,
          HttpURLConnection.HTTP_OK,
          asset.contentType() + "; charset=utf-8",
          content.readAllBytes());
    }
  }

  private static String getAuthorization(HttpExchange exchange, String scheme) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header != null && header.startsWith(scheme) ? header.substring(scheme.length()) : "";
  }

  /** Returns the user name and the password, or fewer strings if they are absent or malformed. */
  public static String[] decodeCredentials(HttpExchange exchange) {
    String encoded = getAuthorization(exchange, "Basic ");
    try {
      return new String(Base64.getDecoder().decode(encoded), StandardCharsets.UTF_8).split(":", 2);
    } catch (IllegalArgumentException _) {
      return new String[0];
    }
  }
}
