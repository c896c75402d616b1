package io.lepanto.replication;

import io.lepanto.common.table.Partitioning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which copy reads each slice of a scan. Every slice starts at its fragment's first reader.
 * While a node has more than its share, one slice moves along each link of the shortest chain of
 * fragments that ends at a less loaded node. So a healthy cluster reads only primaries, and after a
 * failure the load is even over each run of live nodes, to within one slice.
 */
public final class SliceAssignment {
  /**
   * Slices that one node reads.
   *
   * @param sliceMask bit i is set for slice i; never 0
   */
  public record Share(int fragmentId, int nodeId, int sliceMask) {}

  /** Bounds the work of one search, and with it the length of a chain. */
  private static final int MAX_SEARCHED_NODE_COUNT = 128;

  /** A node that can read slices. */
  private static final class Reader {
    final int nodeId;

    final List<Copy> copies = new ArrayList<>();
    int sliceCount;

    /** The last search that reached this node, and the copy through which it did. */
    int searchNumber;

    @Nullable Copy donor;

    Reader(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  /** The slices of one fragment that one node reads, and the copy that reads the rest. */
  private static final class Copy {
    final int fragmentId;
    final Reader reader;
    int sliceCount;
    Copy otherCopy = this;

    Copy(int fragmentId, Reader reader) {
      this.fragmentId = fragmentId;
      this.reader = reader;
    }

    void addSlices(int count) {
      sliceCount += count;
      reader.sliceCount += count;
    }
  }

  private final List<Copy> firstCopies = new ArrayList<>();
  private final Map<Integer, Reader> readersByNodeId = new TreeMap<>();
  private int searchCount;

  private SliceAssignment() {}

  /**
   * Returns shares that cover each slice of {@code fragmentIds} exactly once. The result depends
   * only on the arguments.
   *
   * @param readers gives the one or two nodes that can read a fragment, the preferred one first
   */
  public static List<Share> assignSlices(
      Collection<Integer> fragmentIds, IntFunction<List<Integer>> readers) {
    SliceAssignment assignment = new SliceAssignment();
    fragmentIds.forEach(
        fragmentId -> assignment.addFragment(fragmentId, readers.apply(fragmentId)));
    assignment.balanceLoad();
    return assignment.listShares();
  }

  private void addFragment(int fragmentId, List<Integer> readerNodeIds) {
    Copy first = addCopy(fragmentId, readerNodeIds.getFirst());
    first.addSlices(Partitioning.SLICE_COUNT);
    firstCopies.add(first);
    if (readerNodeIds.size() > 1) {
      first.otherCopy = addCopy(fragmentId, readerNodeIds.get(1));
      first.otherCopy.otherCopy = first;
    }
  }

  private Copy addCopy(int fragmentId, int nodeId) {
    Reader reader = readersByNodeId.computeIfAbsent(nodeId, Reader::new);
    Copy copy = new Copy(fragmentId, reader);
    reader.copies.add(copy);
    return copy;
  }

  /** A node whose load is no more than one fragment's worth is never relieved. */
  private void balanceLoad() {
    boolean hasMoved = true;
    while (hasMoved) {
      hasMoved = false;
      for (Reader reader : readersByNodeId.values()) {
        hasMoved |= reader.sliceCount > Partitioning.SLICE_COUNT + 1 && relieveNode(reader);
      }
    }
  }

  /**
   * Searches breadth first for a node that would have less load even with another slice, and shifts
   * one towards it.
   */
  private boolean relieveNode(Reader overloaded) {
    overloaded.searchNumber = ++searchCount;
    overloaded.donor = null;
    Queue<Copy> donors = new ArrayDeque<>(overloaded.copies);
    int searchedCount = 0;
    while (!donors.isEmpty() && searchedCount < MAX_SEARCHED_NODE_COUNT) {
      Copy donor = donors.remove();
      Reader reader = donor.otherCopy.reader;
      if (donor.sliceCount == 0 || reader.searchNumber == searchCount) {
        continue;
      }
      searchedCount++;
      reader.searchNumber = searchCount;
      reader.donor = donor;
      if (reader.sliceCount + 1 < overloaded.sliceCount) {
        for (Copy link = donor; link != null; link = link.reader.donor) {
          link.addSlices(-1);
          link.otherCopy.addSlices(1);
        }
        return true;
      }
      donors.addAll(reader.copies);
    }
    return false;
  }

  private List<Share> listShares() {
    List<Share> shares = new ArrayList<>();
    for (Copy first : firstCopies) {
      int firstMask = (1 << first.sliceCount) - 1;
      int otherMask = Partitioning.ALL_SLICES & ~firstMask;
      if (firstMask != 0) {
        shares.add(new Share(first.fragmentId, first.reader.nodeId, firstMask));
      }
      if (otherMask != 0) {
        shares.add(new Share(first.fragmentId, first.otherCopy.reader.nodeId, otherMask));
      }
    }
    return shares;
  }
}
