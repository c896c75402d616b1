package io.lepanto.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Creates sockets that report each arrival of bytes, which JDBC does not expose while a statement
 * runs. It is public only because pgjdbc instantiates it by name.
 */
public final class MonitoredSocketFactory extends SocketFactory {
  /** The listener of the connection that the current thread is opening. */
  static final ScopedValue<Runnable> READ_LISTENER = ScopedValue.newInstance();

  /** With a {@code loginTimeout}, pgjdbc connects on another thread, and nothing is reported. */
  private final Runnable readListener = READ_LISTENER.orElse(() -> {});

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new MonitoredInput(super.getInputStream());
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedError();
  }

  private static UnsupportedOperationException createUnsupportedError() {
    return new UnsupportedOperationException("this factory creates only unconnected sockets");
  }

  private final class MonitoredInput extends FilterInputStream {
    MonitoredInput(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int byteCount = in.read(buffer, offset, length);
      readListener.run();
      return byteCount;
    }
  }
}
