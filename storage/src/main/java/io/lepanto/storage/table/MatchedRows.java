package io.lepanto.storage.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows of one run that some tombstones delete, for the row groups that have any. */
record MatchedRows(Map<Integer, GroupDeletes> deletesByGroup) {
  MatchedRows withTimestamp(long timestamp) {
    Map<Integer, GroupDeletes> copy = new HashMap<>(deletesByGroup);
    copy.replaceAll((_, deletes) -> deletes.withTimestamp(timestamp));
    return new MatchedRows(copy);
  }

  /** Returns the union with the earlier deletions of each of the run's {@code groups}. */
  List<GroupDeletes> mergeInto(List<GroupDeletes> groups) {
    if (deletesByGroup.isEmpty()) {
      return groups;
    }
    List<GroupDeletes> merged = new ArrayList<>(groups);
    deletesByGroup.forEach((group, deletes) -> merged.set(group, groups.get(group).merge(deletes)));
    return merged;
  }
}
