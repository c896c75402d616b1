package io.lepanto.server.console;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Sends whole HTTP responses. */
public final class HttpResponses {
  private HttpResponses() {}

  public static void sendText(HttpExchange exchange, int statusCode, String text)
      throws IOException {
    sendBytes(
        exchange,
        statusCode,
        "text/plain; charset=utf-8",
        (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  public static void sendBytes(
      HttpExchange exchange, int statusCode, String contentType, byte[] body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.sendResponseHeaders(statusCode, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
