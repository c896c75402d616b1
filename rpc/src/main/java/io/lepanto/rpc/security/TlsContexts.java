package io.lepanto.rpc.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS identity of a node, read from three PEM files in one directory. Thread-safe.
 *
 * <p>Clients get TLS 1.2 or 1.3. Nodes use TLS 1.3, and each verifies that the other's certificate
 * names its configured host. The provider is BoringSSL where its library loads, and otherwise the
 * JDK (journal/tls.md).
 */
public final class TlsContexts {
  public static final String AUTHORITY_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "node.crt";
  public static final String KEY_FILE = "node.key";

  private static final Logger LOGGER = LoggerFactory.getLogger(TlsContexts.class);
  private static final String TLS_1_3 = "TLSv1.3";
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  /** The store exists only in memory, where the key derivation of PKCS #12 protects nothing. */
  private static final String KEY_STORE_TYPE = "JKS";

  private record Contexts(SslContext server, SslContext acceptor, SslContext dialer) {}

  private final Path directory;
  private final String host;
  private volatile Contexts contexts;

  /**
   * Reads the files of the node whose address is {@code host}.
   *
   * @throws IOException if other nodes would not accept them
   */
  public TlsContexts(Path directory, String host) throws IOException {
    this.directory = directory;
    this.host = host;
    contexts = readContexts(directory, host);
  }

  /** Reads the files again, for new connections. After a failure the previous ones stay in use. */
  public void reloadFiles() throws IOException {
    contexts = readContexts(directory, host);
  }

  /** Returns a handler for a connection from a client, which needs no certificate. */
  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return configureHandler(contexts.server().newHandler(allocator));
  }

  /** Returns a handler for a connection from a node. Follow it with {@link #verifyPeerHost}. */
  public SslHandler createAcceptorHandler(ByteBufAllocator allocator) {
    return configureHandler(contexts.acceptor().newHandler(allocator));
  }

  public SslHandler createDialerHandler(ByteBufAllocator allocator, InetSocketAddress peer) {
    return configureHandler(
        contexts.dialer().newHandler(allocator, peer.getHostString(), peer.getPort()));
  }

  /** Throws unless the certificate of the peer on {@code channel} names {@code expectedHost}. */
  public static void verifyPeerHost(Channel channel, String expectedHost) {
    try {
      SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
      Certificates.checkHost((X509Certificate) session.getPeerCertificates()[0], expectedHost);
    } catch (IOException e) {
      throw new DecoderException(e.getMessage(), e);
    }
  }

  /**
   * {@link LoginGate} and the dialer bound the handshake, and closing a connection must not wait
   * for a peer that has stopped reading.
   */
  private static SslHandler configureHandler(SslHandler handler) {
    handler.setHandshakeTimeoutMillis(0);
    handler.setCloseNotifyFlushTimeoutMillis(1);
    return handler;
  }

  private static Contexts readContexts(Path directory, String host) throws IOException {
    Path authorityFile = directory.resolve(AUTHORITY_FILE);
    Path certificateFile = directory.resolve(CERTIFICATE_FILE);
    X509Certificate certificate = Certificates.readCertificates(certificateFile).getFirst();
    Certificates.checkHost(certificate, host);
    Instant expiry = certificate.getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now())) {
      throw new IOException("%s expired at %s".formatted(certificateFile, expiry));
    }
    if (expiry.minus(EXPIRY_WARNING_PERIOD).isBefore(Instant.now())) {
      LOGGER.warn("{} expires at {}; run lepanto cluster renew", certificateFile, expiry);
    }
    List<X509Certificate> authorities = Certificates.readCertificates(authorityFile);
    File chain = certificateFile.toFile();
    File key = directory.resolve(KEY_FILE).toFile();
    try {
      Contexts contexts =
          new Contexts(
              SslContextBuilder.forServer(chain, key)
                  .keyStoreType(KEY_STORE_TYPE)
                  .protocols(TLS_1_3, "TLSv1.2")
                  .build(),
              SslContextBuilder.forServer(chain, key)
                  .keyStoreType(KEY_STORE_TYPE)
                  .protocols(TLS_1_3)
                  .trustManager(authorities)
                  .clientAuth(ClientAuth.REQUIRE)
                  .build(),
              SslContextBuilder.forClient()
                  .keyStoreType(KEY_STORE_TYPE)
                  .protocols(TLS_1_3)
                  .keyManager(chain, key)
                  .trustManager(authorities)
                  .endpointIdentificationAlgorithm("HTTPS")
                  .build());
      if (contexts.dialer().sessionContext() instanceof OpenSslSessionContext sessions) {
        // A resumed session would skip the check of a certificate that has since expired.
        sessions.setSessionCacheEnabled(false);
      }
      runHandshake(contexts, host);
      return contexts;
    } catch (IllegalArgumentException | DecoderException | SSLException e) {
      throw new IOException(
          "%s, %s and %s in %s do not work together: %s"
              .formatted(AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, directory, e.getMessage()),
          e);
    }
  }

  /** Connects the node to itself in memory. This also loads classes ahead of the event loop. */
  private static void runHandshake(Contexts contexts, String host) {
    ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
    EmbeddedChannel acceptor = new EmbeddedChannel(contexts.acceptor().newHandler(allocator));
    EmbeddedChannel dialer = new EmbeddedChannel(contexts.dialer().newHandler(allocator, host, 1));
    try {
      while (!dialer.outboundMessages().isEmpty()) {
        transferRecords(dialer, acceptor);
        transferRecords(acceptor, dialer);
      }
    } finally {
      dialer.close();
      acceptor.close();
      dialer.releaseOutbound();
      acceptor.releaseOutbound();
    }
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel destination) {
    while (!source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.<ByteBuf>readOutbound());
    }
  }
}
