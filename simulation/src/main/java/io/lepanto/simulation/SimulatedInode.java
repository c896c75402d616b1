package io.lepanto.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of a file: what readers see, what is durable, and the changes between the two. */
final class SimulatedInode {
  /** A write of {@code bytes} at {@code position}, or a truncation there if it has no bytes. */
  private record Change(int position, byte[] bytes) {}

  private static final class Content {
    private byte[] bytes = new byte[0];
    private int size;

    void applyChange(Change change) {
      int end = change.position() + change.bytes().length;
      if (change.bytes().length == 0) {
        Arrays.fill(bytes, Math.min(end, size), size, (byte) 0);
        size = Math.min(end, size);
        return;
      }
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
      }
      System.arraycopy(change.bytes(), 0, bytes, change.position(), change.bytes().length);
      size = Math.max(size, end);
    }

    void copyFrom(Content source) {
      bytes = Arrays.copyOf(source.bytes, source.size);
      size = source.size;
    }
  }

  private final boolean isDirectory;
  private final Content visible = new Content();
  private final Content durable = new Content();
  private final List<Change> unsyncedChanges = new ArrayList<>();

  SimulatedInode(boolean isDirectory) {
    this.isDirectory = isDirectory;
  }

  boolean isDirectory() {
    return isDirectory;
  }

  int getSize() {
    return visible.size;
  }

  void read(int position, ByteBuffer destination) {
    destination.put(visible.bytes, position, destination.remaining());
  }

  void write(int position, ByteBuffer source) {
    if (source.hasRemaining()) {
      byte[] bytes = new byte[source.remaining()];
      source.get(bytes);
      addChange(new Change(position, bytes));
    }
  }

  void truncate(int size) {
    addChange(new Change(size, new byte[0]));
  }

  void sync() {
    unsyncedChanges.forEach(durable::applyChange);
    unsyncedChanges.clear();
  }

  void losePower(RandomGenerator random) {
    failSync(random);
    visible.copyFrom(durable);
  }

  /**
   * Keeps, loses or tears each unsynced change, independently of the others. As on Linux, readers
   * still see them all, and no later sync writes them.
   */
  void failSync(RandomGenerator random) {
    for (Change change : unsyncedChanges) {
      int length = change.bytes().length;
      int outcome = random.nextInt(3);
      if (outcome == 0) {
        durable.applyChange(change);
      } else if (outcome == 1 && length > 0) {
        int start = random.nextBoolean() ? 0 : random.nextInt(length);
        int end = random.nextInt(start, length) + 1;
        durable.applyChange(
            new Change(change.position() + start, Arrays.copyOfRange(change.bytes(), start, end)));
      }
    }
    unsyncedChanges.clear();
  }

  boolean containsDurably(byte[] pattern) {
    for (int start = 0; start + pattern.length <= durable.size; start++) {
      if (durable.bytes[start] == pattern[0]
          && Arrays.equals(
              durable.bytes, start, start + pattern.length, pattern, 0, pattern.length)) {
        return true;
      }
    }
    return false;
  }

  void flipBit(int position) {
    sync();
    addChange(new Change(position, new byte[] {(byte) (visible.bytes[position] ^ 1)}));
    sync();
  }

  /** Returns an independent, fully durable copy of what readers see. */
  SimulatedInode createCopy() {
    SimulatedInode copy = new SimulatedInode(isDirectory);
    copy.visible.copyFrom(visible);
    copy.durable.copyFrom(visible);
    return copy;
  }

  private void addChange(Change change) {
    visible.applyChange(change);
    unsyncedChanges.add(change);
  }
}
