package io.lepanto.integration.protocol;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Frontend messages, one on each line. A name of {@code -} is the unnamed statement or portal.
 *
 * <pre>
 * Query SQL                    Parse NAME[:OID...] SQL      Execute PORTAL [ROW_LIMIT]
 * Bind PORTAL NAME [VALUE...]  BindBinary PORTAL NAME [HEX...]
 * Describe S|P NAME            Close S|P NAME               Sync    Flush
 * CopyData JAVA_STRING         CopyHex HEX                  CopyDone    CopyFail
 * Raw TYPE [HEX]
 * </pre>
 */
record Conversation(String title, List<String> lines) {
  private static final String END_MARKER = "end of conversation";

  /** Reads conversations that each begin with a line {@code == title}. */
  static Stream<Conversation> readFile(Path file) throws IOException {
    return Stream.of(Files.readString(file).split("(?m)^== "))
        .skip(1)
        .map(text -> text.lines().filter(line -> !line.isBlank()).toList())
        .map(lines -> new Conversation(lines.getFirst(), lines.subList(1, lines.size())));
  }

  List<byte[]> encodeMessages() {
    return lines.stream().map(line -> parseLine(line).encode()).toList();
  }

  /** Sends {@code messages} in fragments of random size, and returns every reply. */
  static List<String> exchangeMessages(
      WireClient client, List<byte[]> messages, RandomGenerator random) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    messages.forEach(stream::writeBytes);
    byte[] bytes = stream.toByteArray();
    int offset = 0;
    while (offset < bytes.length) {
      int end = Math.min(bytes.length, offset + 1 + random.nextInt(200));
      client.sendBytes(Arrays.copyOfRange(bytes, offset, end));
      offset = end;
    }
    client.sendMessage(parseLine("CopyFail"));
    client.sendMessage(parseLine("Sync"));
    client.sendMessage(Message.createQuery("ROLLBACK; SELECT '" + END_MARKER + "'"));
    List<String> replies = new ArrayList<>();
    while (!replies.contains("D[" + END_MARKER + "]")) {
      replies.addAll(client.readUntilReady());
    }
    return replies;
  }

  @Override
  public String toString() {
    return title;
  }

  private static Message parseLine(String line) {
    String[] words = line.split(" ");
    String rest = line.substring(Math.min(line.length(), words[0].length() + 1));
    return switch (words[0]) {
      case "Query" -> Message.createQuery(rest);
      case "Parse" -> createParse(words[1].split(":"), rest.substring(words[1].length()));
      case "Bind", "BindBinary" -> createBind(words, words[0].equals("BindBinary"));
      case "Execute" ->
          new Message('E')
              .addString(parseName(words[1]))
              .addInt(words.length > 2 ? Integer.parseInt(words[2]) : 0);
      case "Describe", "Close" ->
          new Message(line.charAt(0)).addText(words[1]).addString(parseName(words[2]));
      case "Sync" -> new Message('S');
      case "Flush" -> new Message('H');
      case "CopyData" -> new Message('d').addText(rest.translateEscapes());
      case "CopyHex" -> new Message('d').addBytes(parseHex(rest));
      case "CopyDone" -> new Message('c');
      case "CopyFail" -> new Message('f').addString("abandoned");
      case "Raw" -> new Message(rest.charAt(0)).addBytes(parseHex(rest.substring(1)));
      default -> throw new IllegalArgumentException("unknown message: " + line);
    };
  }

  private static Message createParse(String[] nameAndOids, String sql) {
    Message message = new Message('P').addString(parseName(nameAndOids[0])).addString(sql);
    message.addShort(nameAndOids.length - 1);
    Stream.of(nameAndOids).skip(1).map(Integer::parseInt).forEach(message::addInt);
    return message;
  }

  private static Message createBind(String[] words, boolean isBinary) {
    int formatCode = isBinary ? 1 : 0;
    Message message =
        new Message('B').addString(parseName(words[1])).addString(parseName(words[2]));
    message.addShort(1).addShort(formatCode).addShort(words.length - 3);
    for (String value : Arrays.copyOfRange(words, 3, words.length)) {
      if (value.equals("NULL")) {
        message.addInt(-1);
      } else if (isBinary) {
        message.addInt(value.length() / 2).addBytes(parseHex(value));
      } else {
        message.addInt(value.length()).addText(value);
      }
    }
    return message.addShort(1).addShort(formatCode);
  }

  private static String parseName(String word) {
    return word.equals("-") ? "" : word;
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text.replace(" ", ""));
  }
}
