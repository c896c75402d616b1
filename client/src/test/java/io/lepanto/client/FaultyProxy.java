package io.lepanto.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;

/** A loopback TCP proxy that plays one node in front of a test's server, and fails on request. */
public final class FaultyProxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket listener;
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private volatile CountDownLatch resumption = new CountDownLatch(0);
  private volatile boolean losesResponses;

  public FaultyProxy(int serverPort) throws IOException {
    listener = new ServerSocket(0, 1024, LOOPBACK);
    Thread.startVirtualThread(() -> acceptConnections(serverPort));
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  public boolean hasClosedConnection() {
    return sockets.stream().anyMatch(Socket::isClosed);
  }

  /** Holds all bytes in both directions, as a paused process does. */
  public void pauseTraffic() {
    resumption = new CountDownLatch(1);
  }

  public void resumeTraffic() {
    resumption.countDown();
  }

  /** Delivers requests, but closes a connection as soon as the server responds on it. */
  public void loseResponses() {
    losesResponses = true;
  }

  /** Closes every connection and refuses new ones, as a killed process does. */
  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    resumeTraffic();
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(LOOPBACK, serverPort);
        sockets.add(client);
        sockets.add(server);
        Thread.startVirtualThread(() -> forwardBytes(client, server, false));
        Thread.startVirtualThread(() -> forwardBytes(server, client, true));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean carriesResponses) {
    byte[] buffer = new byte[65_536];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      int length;
      while ((length = source.getInputStream().read(buffer)) >= 0) {
        resumption.await();
        if (carriesResponses && losesResponses) {
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // One side closed the connection, and the other is closed with it.
    }
  }
}
