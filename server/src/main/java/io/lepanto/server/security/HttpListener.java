package io.lepanto.server.security;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lepanto.rpc.security.TlsContexts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's HTTP server with limits on its clients. With TLS, it listens on an ephemeral loopback
 * port behind a {@link TlsProxy}.
 */
public final class HttpListener implements AutoCloseable {
  /** The JDK reads its limits from these system properties, once. Times are in seconds. */
  private static final Map<String, String> LIMITS =
      Map.of(
          "jdk.httpserver.maxConnections", "256",
          "sun.net.httpserver.maxIdleConnections", "64",
          "sun.net.httpserver.maxReqHeaderSize", "16384",
          "sun.net.httpserver.maxReqTime", "10",
          "sun.net.httpserver.maxRspTime", "60",
          "sun.net.httpserver.idleInterval", "30");

  private final HttpServer server;
  private final @Nullable TlsProxy proxy;

  /** Binds {@code address}. The caller adds handlers to {@link #getServer}, and starts it. */
  public HttpListener(InetSocketAddress address, @Nullable TlsContexts tls) throws IOException {
    LIMITS.forEach(System.getProperties()::putIfAbsent);
    server =
        HttpServer.create(
            tls == null ? address : new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try {
      proxy = tls == null ? null : new TlsProxy(address, server.getAddress(), tls);
    } catch (IOException e) {
      server.stop(0);
      throw e;
    }
  }

  public HttpServer getServer() {
    return server;
  }

  /** Returns the IP address of the client itself, and not of the proxy. */
  public String getClientAddress(HttpExchange exchange) {
    InetSocketAddress peer = exchange.getRemoteAddress();
    return (proxy == null ? peer : proxy.getClientAddress(peer)).getAddress().getHostAddress();
  }

  @Override
  public void close() {
    if (proxy != null) {
      proxy.close();
    }
    server.stop(0);
  }
}
