package io.lepanto.dataflow.profile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Reads the TCP statistics that Linux keeps for this machine, or for its network namespace. */
public final class TcpCounters {
  private static final Path STATISTICS_FILE = Path.of("/proc/net/snmp");

  private TcpCounters() {}

  /** Returns the segments retransmitted so far, or 0 on a system without that counter. */
  public static long readRetransmitCount() {
    try (Stream<String> lines = Files.lines(STATISTICS_FILE)) {
      // One line has the names, and the next the values.
      List<List<String>> rows =
          lines
              .filter(line -> line.startsWith("Tcp:"))
              .map(line -> List.of(line.split(" ")))
              .toList();
      int index = rows.size() == 2 ? rows.getFirst().indexOf("RetransSegs") : -1;
      return index < 0 ? 0 : Long.parseLong(rows.getLast().get(index));
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }
}
