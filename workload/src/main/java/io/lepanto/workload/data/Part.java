package io.lepanto.workload.data;

/** One of {@code count} processes that divide a phase among themselves. */
public record Part(int index, int count) {
  public static final Part WHOLE = new Part(0, 1);

  private static final int MAX_COUNT = 4096;

  public Part {
    DatasetParameters.checkRange("parts", count, 1, MAX_COUNT);
    DatasetParameters.checkRange("part", index, 0, count - 1);
  }

  /** Whether the item at {@code position} of a sequence belongs to this part. */
  public boolean ownsPosition(long position) {
    return position % count == index;
  }
}
