package io.lepanto.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.lepanto.catalog.audit.AuditSink;
import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.console.ConsoleHandler;
import io.lepanto.server.console.HttpResponses;
import io.lepanto.server.security.HttpListener;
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

/**
 * Serves the console, the {@link OperatorHandler}, and {@code /health}, {@code /status} and {@code
 * /metrics}. Those three need no login and expose no user data.
 */
final class StatusServer implements AutoCloseable {

  private final HttpListener listener;
  private final Supplier<NodeStatus> statusSupplier;
  private final PrometheusRegistry registry;

  StatusServer(
      InetSocketAddress address,
      @Nullable TlsContexts tls,
      Supplier<NodeStatus> statusSupplier,
      PrometheusRegistry registry,
      ConsoleHandler console,
      OperatorHandler operator,
      AuditSink audit)
      throws IOException {
    this.statusSupplier = statusSupplier;
    this.registry = registry;
    listener = new HttpListener(address, tls);
    HttpServer server = listener.getServer();
    HttpAudit auditFilter = new HttpAudit(audit, listener);
    server.createContext("/", console).getFilters().add(auditFilter);
    server.createContext(OperatorHandler.ACCEPT_LOSS_PATH, operator).getFilters().add(auditFilter);
    server.createContext(OperatorHandler.FINALIZE_PATH, operator).getFilters().add(auditFilter);
    addEndpoint("/health", this::sendHealth);
    addEndpoint("/status", this::sendStatus);
    addEndpoint("/metrics", this::sendMetrics);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    listener.close();
  }

  private void addEndpoint(String path, HttpHandler handler) {
    listener
        .getServer()
        .createContext(
            path,
            exchange -> {
              try (exchange) {
                if (!exchange.getRequestURI().getPath().equals(path)) {
                  HttpResponses.sendText(
                      exchange, HttpURLConnection.HTTP_NOT_FOUND, "no such path");
                } else if (exchange.getRequestMethod().equals("GET")) {
                  handler.handle(exchange);
                } else {
                  HttpResponses.sendText(exchange, HttpURLConnection.HTTP_BAD_METHOD, "only GET");
                }
              }
            });
  }

  private void sendHealth(HttpExchange exchange) throws IOException {
    NodeStatus status = statusSupplier.get();
    boolean isHealthy = status.serving() && status.diskSpace() != NodeStatus.DiskSpace.FULL;
    String text =
        switch (status.diskSpace()) {
          case SUFFICIENT -> "serving";
          case LOW -> "serving, but disk space is low";
          case FULL -> "disk is full";
        };
    HttpResponses.sendText(
        exchange,
        isHealthy ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
        status.serving() ? text : "not serving");
  }

  private void sendStatus(HttpExchange exchange) throws IOException {
    byte[] body = (statusSupplier.get().formatJson() + "\n").getBytes(StandardCharsets.UTF_8);
    HttpResponses.sendBytes(exchange, HttpURLConnection.HTTP_OK, "application/json", body);
  }

  private void sendMetrics(HttpExchange exchange) throws IOException {
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    writer.write(body, registry.scrape());
    HttpResponses.sendBytes(
        exchange, HttpURLConnection.HTTP_OK, writer.getContentType(), body.toByteArray());
  }
}
