package io.lepanto.server.security;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.lepanto.rpc.security.TlsContexts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the JDK's HTTP server with the node's certificate, and with limits on its clients. */
public final class HttpServers {
  /** The JDK reads its limits from these system properties, once. Times are in seconds. */
  private static final Map<String, String> LIMITS =
      Map.of(
          "jdk.httpserver.maxConnections", "256",
          "sun.net.httpserver.maxIdleConnections", "64",
          "sun.net.httpserver.maxReqHeaderSize", "16384",
          "sun.net.httpserver.maxReqTime", "10",
          "sun.net.httpserver.maxRspTime", "60",
          "sun.net.httpserver.idleInterval", "30");

  private HttpServers() {}

  /** Binds {@code address}. The server uses TLS unless {@code tls} is null, and is not started. */
  public static HttpServer createServer(InetSocketAddress address, @Nullable TlsContexts tls)
      throws IOException {
    LIMITS.forEach(System.getProperties()::putIfAbsent);
    if (tls == null) {
      return HttpServer.create(address, 0);
    }
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.getJdkContext()));
    return server;
  }
}
