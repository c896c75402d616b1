package io.lepanto.rpc;

import java.util.ArrayList;
import java.util.List;

/**
 * Divides N destinations into about sqrt(N) groups. The sender reaches one member of each, the
 * relay, and that one reaches the others. See journal/fan-out.md.
 */
public final class RelayGroups {
  /** For up to so many destinations, a second hop costs more time than it saves. */
  public static final int MAX_DIRECT_COUNT = 20;

  private RelayGroups() {}

  /** Returns views of consecutive ranges of {@code destinations}. */
  public static <T> List<List<T>> divideDestinations(List<T> destinations) {
    int groupSize = (int) Math.ceil(Math.sqrt(destinations.size()));
    List<List<T>> groups = new ArrayList<>();
    for (int start = 0; start < destinations.size(); start += groupSize) {
      groups.add(destinations.subList(start, Math.min(start + groupSize, destinations.size())));
    }
    return groups;
  }
}
