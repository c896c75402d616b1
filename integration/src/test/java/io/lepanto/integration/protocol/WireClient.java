package io.lepanto.integration.protocol;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.client.PostgresServer;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A client that sends exactly the bytes that a test gives it, to a server on loopback. */
final class WireClient implements AutoCloseable {
  static final int PROTOCOL_VERSION = 3 << 16;

  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int CANCEL_REQUEST = 80_877_102;

  private final Socket socket;
  private final DataInputStream input;
  private byte[] cancelKey = new byte[0];

  WireClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static WireClient connect(LocalCluster cluster, int nodeId) throws IOException {
    WireClient client = new WireClient(cluster.getClientPort(nodeId));
    client.sendStartup("user", LocalCluster.USER_NAME);
    client.authenticate(cluster.readPassword());
    client.readUntilReady();
    return client;
  }

  static WireClient connect(PostgresServer server) throws IOException {
    WireClient client = new WireClient(server.getPort());
    client.sendStartup("user", "postgres", "TimeZone", "UTC");
    client.readUntilReady();
    return client;
  }

  void sendStartup(String... namesAndValues) throws IOException {
    Message message = new Message(Message.UNTYPED).addInt(PROTOCOL_VERSION);
    List.of(namesAndValues).forEach(message::addString);
    sendMessage(message.addString(""));
  }

  /** Answers the server's SCRAM challenge, without reading the verdict. */
  void authenticate(String password) throws IOException {
    readReply();
    String clientFirst = "n=,r=nonce";
    sendMessage(
        new Message('p')
            .addString("SCRAM-SHA-256")
            .addInt(3 + clientFirst.length())
            .addText("n,," + clientFirst));
    String serverFirst = new String(readReply().payload(), StandardCharsets.UTF_8).substring(4);
    String[] attributes = serverFirst.split(",");
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            Base64.getDecoder().decode(attributes[1].substring(2)),
            Integer.parseInt(attributes[2].substring(2)));
    byte[] clientKey = ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword);
    String clientFinal = "c=biws," + attributes[0];
    byte[] signature =
        ScramFunctions.clientSignature(
            SCRAM_SHA_256,
            ScramFunctions.storedKey(SCRAM_SHA_256, clientKey),
            String.join(",", clientFirst, serverFirst, clientFinal));
    String proof =
        Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature));
    sendMessage(new Message('p').addText(clientFinal + ",p=" + proof));
  }

  /** Asks the node at {@code port} to cancel this client's statement, and waits for delivery. */
  void sendCancelRequest(int port, boolean hasValidSecret) throws IOException {
    ByteBuffer key = ByteBuffer.wrap(cancelKey);
    try (WireClient other = new WireClient(port)) {
      other.sendMessage(
          new Message(Message.UNTYPED)
              .addInt(CANCEL_REQUEST)
              .addInt(key.getInt())
              .addInt(key.getInt() + (hasValidSecret ? 0 : 1)));
      other.readUntilClosed();
    }
  }

  void sendMessage(Message message) throws IOException {
    sendBytes(message.encode());
  }

  /** Sends the lines of a {@link Conversation} in one write. */
  void sendLines(String... lines) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new Conversation("", List.of(lines)).encodeMessages().forEach(bytes::writeBytes);
    sendBytes(bytes.toByteArray());
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  List<String> runQuery(String sql) throws IOException {
    sendMessage(Message.createQuery(sql));
    return readUntilReady();
  }

  int readByte() throws IOException {
    return input.read();
  }

  Reply readReply() throws IOException {
    return readReply((char) input.readUnsignedByte());
  }

  List<String> readUntilReady() throws IOException {
    List<String> replies = new ArrayList<>();
    Reply reply;
    do {
      reply = readReply();
      cancelKey = reply.type() == 'K' ? reply.payload() : cancelKey;
      replies.add(reply.toString());
    } while (reply.type() != 'Z');
    return replies;
  }

  List<String> readUntilClosed() throws IOException {
    List<String> replies = new ArrayList<>();
    try {
      for (int type = input.read(); type >= 0; type = input.read()) {
        replies.add(readReply((char) type).toString());
      }
    } catch (SocketException reset) {
      // A server that closes a socket with unread input resets the connection.
      return replies;
    }
    return replies;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Reply readReply(char type) throws IOException {
    return new Reply(type, input.readNBytes(input.readInt() - Integer.BYTES));
  }
}
