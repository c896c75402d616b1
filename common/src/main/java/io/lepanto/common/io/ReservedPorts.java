package io.lepanto.common.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Free loopback ports that the kernel gives to no other socket until {@link #close}. A server with
 * {@code SO_REUSEADDR} can listen on them meanwhile. Only Linux allows that, so elsewhere the ports
 * are merely free when they are returned.
 */
public final class ReservedPorts implements AutoCloseable {
  private static final boolean CAN_LISTEN_ON_RESERVED_PORT =
      System.getProperty("os.name").equals("Linux");

  /** These are bound, but do not listen. */
  private final List<Socket> sockets = new ArrayList<>();

  /** Returns {@code count} different ports. */
  public List<Integer> reservePorts(int count) throws IOException {
    List<Integer> ports = new ArrayList<>();
    while (ports.size() < count) {
      Socket socket = new Socket();
      sockets.add(socket);
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      ports.add(socket.getLocalPort());
    }
    if (!CAN_LISTEN_ON_RESERVED_PORT) {
      close();
    }
    return ports;
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
