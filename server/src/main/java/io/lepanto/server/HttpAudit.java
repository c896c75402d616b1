package io.lepanto.server;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import io.lepanto.catalog.audit.AuditCategory;
import io.lepanto.catalog.audit.AuditRecord;
import io.lepanto.catalog.audit.AuditSink;
import io.lepanto.common.error.SqlState;
import io.lepanto.server.console.ConsoleHandler;
import io.lepanto.server.security.HttpListener;
import java.io.IOException;
import java.net.HttpURLConnection;

/** Logs the HTTP requests whose password is refused, and the operator's commands that succeed. */
final class HttpAudit extends Filter {
  private final AuditSink audit;
  private final HttpListener listener;

  HttpAudit(AuditSink audit, HttpListener listener) {
    this.audit = audit;
    this.listener = listener;
  }

  @Override
  public String description() {
    return "audit";
  }

  @Override
  public void doFilter(HttpExchange exchange, Chain chain) throws IOException {
    String address = listener.getClientAddress(exchange);
    try {
      chain.doFilter(exchange);
    } finally {
      logExchange(exchange, address);
    }
  }

  private void logExchange(HttpExchange exchange, String address) {
    String[] credentials = ConsoleHandler.decodeCredentials(exchange);
    if (credentials.length < 2) {
      return;
    }
    int code = exchange.getResponseCode();
    if (code == HttpURLConnection.HTTP_UNAUTHORIZED || code == HttpURLConnection.HTTP_FORBIDDEN) {
      SqlState reason =
          code == HttpURLConnection.HTTP_FORBIDDEN
              ? SqlState.INSUFFICIENT_PRIVILEGE
              : SqlState.INVALID_PASSWORD;
      audit.addEvent(
          AuditCategory.LOGIN,
          credentials[0],
          address,
          "HTTP login",
          AuditRecord.formatFailure(reason));
    } else if (code == HttpURLConnection.HTTP_OK
        && exchange.getHttpContext().getHandler() instanceof OperatorHandler) {
      audit.addEvent(
          AuditCategory.SUPERUSER,
          credentials[0],
          address,
          "POST " + exchange.getRequestURI(),
          "committed");
    }
  }
}
