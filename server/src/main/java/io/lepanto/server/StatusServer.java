package io.lepanto.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.security.HttpServers;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code /health}, {@code /status} and {@code /metrics}. None of them exposes user data. */
final class StatusServer implements AutoCloseable {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  private final HttpServer server;
  private final Supplier<NodeStatus> statusSupplier;
  private final PrometheusRegistry registry;

  StatusServer(
      InetSocketAddress address,
      @Nullable TlsContexts tls,
      Supplier<NodeStatus> statusSupplier,
      PrometheusRegistry registry)
      throws IOException {
    this.statusSupplier = statusSupplier;
    this.registry = registry;
    server = HttpServers.createServer(address, tls);
    server.createContext("/", this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!exchange.getRequestMethod().equals("GET")) {
        sendResponse(exchange, HttpURLConnection.HTTP_BAD_METHOD, PLAIN_TEXT, "only GET\n");
        return;
      }
      switch (exchange.getRequestURI().getPath()) {
        case "/health" -> sendHealth(exchange);
        case "/status" ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_OK,
                "application/json",
                statusSupplier.get().formatJson() + "\n");
        case "/metrics" -> sendMetrics(exchange);
        default ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_NOT_FOUND,
                PLAIN_TEXT,
                "the paths are /health, /status and /metrics\n");
      }
    }
  }

  private void sendHealth(HttpExchange exchange) throws IOException {
    if (statusSupplier.get().serving()) {
      sendResponse(exchange, HttpURLConnection.HTTP_OK, PLAIN_TEXT, "serving\n");
    } else {
      sendResponse(exchange, HttpURLConnection.HTTP_UNAVAILABLE, PLAIN_TEXT, "not serving\n");
    }
  }

  private void sendMetrics(HttpExchange exchange) throws IOException {
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    writer.write(body, registry.scrape());
    sendResponse(
        exchange,
        HttpURLConnection.HTTP_OK,
        writer.getContentType(),
        body.toString(StandardCharsets.UTF_8));
  }

  private static void sendResponse(
      HttpExchange exchange, int statusCode, String contentType, String body) throws IOException {
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(statusCode, bytes.length == 0 ? -1 : bytes.length);
    exchange.getResponseBody().write(bytes);
  }
}
