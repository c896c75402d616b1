package io.lepanto.integration.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Reads the listening sockets of node processes from Linux's /proc. */
@ExtendWith(SharedServers.class)
class ListeningSocketsTest {
  private static final String LISTEN_STATE = "0A";
  private static final int WORD_DIGITS = 8;

  @Test
  void listensOnlyOnLoopbackByDefault(LocalCluster cluster) throws IOException {
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      List<InetSocketAddress> addresses =
          listListeningAddresses(cluster.findProcess(nodeId).orElseThrow().pid());
      assertThat(addresses)
          .allMatch(address -> address.getAddress().isLoopbackAddress())
          .extracting(InetSocketAddress::getPort)
          .hasSize(3)
          .contains(cluster.getClientPort(nodeId), cluster.getHttpPort(nodeId));
    }
  }

  private static List<InetSocketAddress> listListeningAddresses(long pid) throws IOException {
    Path processDirectory = Path.of("/proc", Long.toString(pid));
    Set<String> openFiles = listOpenFiles(processDirectory);
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String protocol : List.of("tcp", "tcp6")) {
      Path table = processDirectory.resolve("net").resolve(protocol);
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] fields = line.strip().split("\\s+", 0);
        if (fields[3].equals(LISTEN_STATE) && openFiles.contains("socket:[" + fields[9] + "]")) {
          addresses.add(parseAddress(fields[1]));
        }
      }
    }
    // The kernel repeats lines if the table changes while it is read.
    return addresses.stream().distinct().toList();
  }

  private static Set<String> listOpenFiles(Path processDirectory) throws IOException {
    Set<String> targets = new HashSet<>();
    try (Stream<Path> descriptors = Files.list(processDirectory.resolve("fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          targets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // The node has closed it since the listing.
        }
      }
    }
    return targets;
  }

  /** Parses {@code ADDRESS:PORT} in hexadecimal, where the address is words in native order. */
  private static InetSocketAddress parseAddress(String text) throws IOException {
    int colonIndex = text.indexOf(':');
    ByteBuffer bytes = ByteBuffer.allocate(colonIndex / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < colonIndex; index += WORD_DIGITS) {
      bytes.putInt(Integer.parseUnsignedInt(text, index, index + WORD_DIGITS, 16));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(bytes.array()),
        Integer.parseInt(text.substring(colonIndex + 1), 16));
  }
}
