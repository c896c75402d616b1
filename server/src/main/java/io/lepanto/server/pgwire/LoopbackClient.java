package io.lepanto.server.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramParseException;
import io.lepanto.catalog.security.ScramVerifier;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The few client messages with which a node exercises its own server, since no driver is on its
 * class path. It reads no results, only whether they were errors.
 */
public final class LoopbackClient implements AutoCloseable {
  private static final int PROTOCOL_VERSION = 3 << 16;

  /** Allows for the load of the warm-up's tables in uncompiled code, on a part of one core. */
  private static final int READ_TIMEOUT_MILLIS = 120_000;

  private static final int COPY_MESSAGE_BYTES = 64 << 10;
  private static final ScramMechanism MECHANISM = ScramVerifier.MECHANISM;

  /** A password with the keys derived from it, since each costs thousands of hashes. */
  public static final class Password {
    private final String text;
    private final Map<String, byte[]> clientKeysBySalt = new HashMap<>();

    public Password(String text) {
      this.text = text;
    }

    private byte[] deriveClientKey(ServerFirstMessage challenge) {
      return clientKeysBySalt.computeIfAbsent(
          challenge.getSalt(),
          salt ->
              ScramFunctions.clientKey(
                  MECHANISM,
                  ScramFunctions.saltedPassword(
                      MECHANISM,
                      StringPreparation.POSTGRESQL_PREPARATION,
                      text.toCharArray(),
                      Base64.getDecoder().decode(salt),
                      challenge.getIterationCount())));
    }
  }

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;
  private final ByteArrayOutputStream bodyBytes = new ByteArrayOutputStream();
  private final DataOutputStream body = new DataOutputStream(bodyBytes);

  public LoopbackClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  public void logIn(String userName, Password password) throws IOException {
    body.writeInt(PROTOCOL_VERSION);
    writeStrings("user", userName, "");
    writeBody();
    readAuthentication();
    String clientFirst = "n=,r=loopback";
    writeStrings(MECHANISM.getName());
    writeValue(("n,," + clientFirst).getBytes(UTF_8));
    writeMessage('p');
    String serverFirst = readAuthentication();
    body.write(createClientFinal(password, clientFirst, serverFirst).getBytes(UTF_8));
    writeMessage('p');
    if (!readUntilReady()) {
      throw new IOException("login failed: port=" + socket.getPort());
    }
  }

  /** Runs a simple query, and returns whether it succeeded. */
  public boolean runQuery(String sql) throws IOException {
    writeStrings(sql);
    writeMessage('Q');
    return readUntilReady();
  }

  /** Runs a COPY FROM STDIN with the remainder of {@code data}. */
  public void runCopy(String sql, ByteBuffer data) throws IOException {
    writeStrings(sql);
    writeMessage('Q');
    while (data.hasRemaining()) {
      byte[] message = new byte[Math.min(COPY_MESSAGE_BYTES, data.remaining())];
      data.get(message);
      body.write(message);
      writeMessage('d');
    }
    writeMessage('c');
    readUntilReady();
  }

  public void addParse(String statementName, String sql) throws IOException {
    writeStrings(statementName, sql);
    body.writeShort(0);
    writeMessage('P');
  }

  /**
   * Adds a Bind and an Execute, and for the unnamed statement a Describe between them. A Long,
   * Integer or byte[] is sent in binary, the rest as text.
   */
  public void addExecution(String statementName, List<Object> parameters) throws IOException {
    writeStrings("", statementName);
    body.writeShort(parameters.size());
    for (Object parameter : parameters) {
      body.writeShort(parameter instanceof String ? 0 : 1);
    }
    body.writeShort(parameters.size());
    for (Object parameter : parameters) {
      writeValue(
          switch (parameter) {
            case Long value -> ByteBuffer.allocate(Long.BYTES).putLong(value).array();
            case Integer value -> ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
            case byte[] value -> value;
            default -> parameter.toString().getBytes(UTF_8);
          });
    }
    body.writeShort(0);
    writeMessage('B');
    if (statementName.isEmpty()) {
      writeStrings("P");
      writeMessage('D');
    }
    writeStrings("");
    body.writeInt(0);
    writeMessage('E');
  }

  /** Adds the Describe and the Close of a statement, as a driver that manages a cache does. */
  public void addDescribeAndClose(String statementName) throws IOException {
    for (char type : new char[] {'D', 'C'}) {
      writeStrings("S" + statementName);
      writeMessage(type);
    }
  }

  /** Ends the session as a driver does, and leaves the socket open. */
  public void sendTerminate() throws IOException {
    writeMessage('X');
    output.flush();
  }

  public void sendSync() throws IOException {
    writeMessage('S');
    output.flush();
  }

  /** Reads up to the next ReadyForQuery, and returns whether there was no error. */
  public boolean readUntilReady() throws IOException {
    output.flush();
    boolean isSuccess = true;
    int type;
    do {
      type = input.readUnsignedByte();
      input.skipNBytes(input.readInt() - Integer.BYTES);
      isSuccess &= type != 'E';
    } while (type != 'Z');
    return isSuccess;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static String createClientFinal(Password password, String clientFirst, String serverFirst)
      throws IOException {
    ServerFirstMessage challenge;
    try {
      challenge = ServerFirstMessage.parseFrom(serverFirst, "loopback");
    } catch (ScramParseException failure) {
      throw new IOException("login failed: serverFirst=" + serverFirst, failure);
    }
    byte[] clientKey = password.deriveClientKey(challenge);
    String signed = "c=biws,r=" + challenge.getNonce();
    byte[] signature =
        ScramFunctions.clientSignature(
            MECHANISM,
            ScramFunctions.storedKey(MECHANISM, clientKey),
            String.join(",", clientFirst, serverFirst, signed));
    byte[] proof = ScramFunctions.clientProof(clientKey, signature);
    return signed + ",p=" + Base64.getEncoder().encodeToString(proof);
  }

  private String readAuthentication() throws IOException {
    output.flush();
    input.skipNBytes(1);
    int length = input.readInt();
    input.skipNBytes(Integer.BYTES);
    return new String(input.readNBytes(length - 2 * Integer.BYTES), UTF_8);
  }

  private void writeStrings(String... texts) throws IOException {
    for (String text : texts) {
      body.write(text.getBytes(UTF_8));
      body.writeByte(0);
    }
  }

  private void writeValue(byte[] value) throws IOException {
    body.writeInt(value.length);
    body.write(value);
  }

  private void writeMessage(char type) throws IOException {
    output.writeByte(type);
    writeBody();
  }

  private void writeBody() throws IOException {
    output.writeInt(Integer.BYTES + bodyBytes.size());
    bodyBytes.writeTo(output);
    bodyBytes.reset();
  }
}
