package io.lepanto.simulation;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.ReadBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link Disk} that keeps only what that contract promises when it loses power. It
 * works on its own or inside a {@link Simulation}. Thread-safe.
 */
public final class SimulatedDisk implements Disk {
  /** A copy of a disk at one moment, from which an old disk is restored. */
  public static final class Image {
    private final Map<String, SimulatedInode> inodes = new TreeMap<>();

    private Image() {}
  }

  /** An atomic change to one directory: a removal, an addition, or both for a rename. */
  private record DirectoryChange(
      String directory,
      @Nullable String removedPath,
      @Nullable String addedPath,
      SimulatedInode inode) {
    void applyTo(NavigableMap<String, SimulatedInode> inodes) {
      if (removedPath != null) {
        inodes.remove(removedPath);
        getDescendants(inodes, removedPath).clear();
      }
      if (addedPath != null) {
        inodes.put(addedPath, inode);
      }
    }
  }

  private final RandomGenerator random;
  private final Runnable powerLossListener;
  private final NavigableMap<String, SimulatedInode> visibleInodes = new TreeMap<>();
  private final NavigableMap<String, SimulatedInode> durableInodes = new TreeMap<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private boolean hasPower = true;
  private int operationsUntilPowerLoss;
  private boolean shouldFailNextSync;
  private boolean hasFailedSync;
  private long capacityBytes = 1L << 40;
  private boolean hasBeenFull;

  public SimulatedDisk(RandomGenerator random) {
    this(random, () -> {});
  }

  private final AtomicInteger openBatchCount = new AtomicInteger();

  SimulatedDisk(RandomGenerator random, Runnable powerLossListener) {
    this.random = random;
    this.powerLossListener = powerLossListener;
  }

  /** Loses or tears unsynced changes. Operations throw {@link SimulatedCrash} until restored. */
  public synchronized void losePower() {
    hasPower = false;
    operationsUntilPowerLoss = 0;
    for (DirectoryChange change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.applyTo(durableInodes);
      }
    }
    unsyncedChanges.clear();
    visibleInodes.clear();
    durableInodes.forEach(
        (path, inode) -> {
          if (isDirectory(Disk.getParentPath(path))) {
            inode.losePower(random);
            visibleInodes.put(path, inode);
          }
        });
    durableInodes.keySet().retainAll(visibleInodes.keySet());
    powerLossListener.run();
  }

  public synchronized void restorePower() {
    hasPower = true;
    hasFailedSync = false;
  }

  /** Returns whether a sync has failed since power was last restored. */
  synchronized boolean hasFailedSync() {
    return hasFailedSync;
  }

  /** Loses power just before the {@code operationCount}th later change or sync; 0 cancels. */
  public synchronized void losePowerAfter(int operationCount) {
    operationsUntilPowerLoss = operationCount;
  }

  /** Makes the next sync of a file fail with 58030. */
  public synchronized void failNextSync() {
    shouldFailNextSync = true;
  }

  /** Cancels a power loss or a sync failure that has been requested but has not happened yet. */
  public synchronized void cancelPendingFaults() {
    operationsUntilPowerLoss = 0;
    shouldFailNextSync = false;
  }

  /** Makes writes that would grow the total size beyond {@code bytes} fail with 53100. */
  public synchronized void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
    hasBeenFull |= bytes == 0;
  }

  /** Returns whether the capacity has ever been 0. */
  synchronized boolean hasBeenFull() {
    return hasBeenFull;
  }

  public synchronized Image createImage() {
    Image image = new Image();
    visibleInodes.forEach((path, inode) -> image.inodes.put(path, inode.createCopy()));
    return image;
  }

  /** Replaces the content of the disk, whose node must not be running. */
  public synchronized void restoreImage(Image image) {
    visibleInodes.clear();
    durableInodes.clear();
    unsyncedChanges.clear();
    image.inodes.forEach((path, inode) -> visibleInodes.put(path, inode.createCopy()));
    durableInodes.putAll(visibleInodes);
  }

  public void erase() {
    restoreImage(new Image());
  }

  /** Returns the sorted paths of all files that are not empty. */
  public synchronized List<String> listFiles() {
    return visibleInodes.keySet().stream().filter(path -> getInode(path).getSize() > 0).toList();
  }

  /**
   * Returns whether a file under {@code directory} would contain {@code pattern} after any power
   * loss.
   */
  public synchronized boolean containsDurably(String directory, byte[] pattern) {
    return getDescendants(durableInodes, directory).values().stream()
        .anyMatch(inode -> inode.containsDurably(pattern));
  }

  /** Durably flips one bit at a random position of a file that is not empty. */
  public synchronized void corruptFile(String path) {
    SimulatedInode inode = getInode(path);
    inode.flipBit(random.nextInt(inode.getSize()));
  }

  @Override
  public synchronized DiskFile createFile(String path) {
    SimulatedInode inode = new SimulatedInode(false);
    changeDirectory(new DirectoryChange(Disk.getParentPath(path), null, path, inode));
    return new OpenFile(path, inode);
  }

  @Override
  public synchronized DiskFile openFile(String path) {
    checkPower();
    return new OpenFile(path, getInode(path));
  }

  @Override
  public synchronized ReadBatch tryCreateBatch(int readAheadDepth) {
    openBatchCount.incrementAndGet();
    return new SimulatedReadBatch(openBatchCount::decrementAndGet);
  }

  public int getOpenBatchCount() {
    return openBatchCount.get();
  }

  @Override
  public synchronized boolean exists(String path) {
    return path.isEmpty() || visibleInodes.containsKey(path);
  }

  @Override
  public synchronized List<String> listDirectory(String path) {
    return getDescendants(visibleInodes, path).keySet().stream()
        .filter(child -> Disk.getParentPath(child).equals(path))
        .map(child -> child.substring(child.lastIndexOf('/') + 1))
        .toList();
  }

  @Override
  public synchronized void createDirectories(String path) {
    if (!isDirectory(path)) {
      String parent = Disk.getParentPath(path);
      createDirectories(parent);
      changeDirectory(new DirectoryChange(parent, null, path, new SimulatedInode(true)));
      syncDirectory(parent);
    }
  }

  @Override
  public synchronized void renameFile(String sourcePath, String targetPath) {
    changeDirectory(
        new DirectoryChange(
            Disk.getParentPath(targetPath), sourcePath, targetPath, getInode(sourcePath)));
  }

  @Override
  public synchronized void linkFile(String sourcePath, String targetPath) {
    changeDirectory(
        new DirectoryChange(
            Disk.getParentPath(targetPath), null, targetPath, getInode(sourcePath)));
  }

  @Override
  public synchronized void deletePath(String path) {
    SimulatedInode inode = visibleInodes.get(path);
    if (inode != null) {
      listDirectory(path).forEach(name -> deletePath(path + "/" + name));
      changeDirectory(new DirectoryChange(Disk.getParentPath(path), path, null, inode));
    }
  }

  @Override
  public synchronized void syncDirectory(String path) {
    beginChange();
    for (DirectoryChange change : List.copyOf(unsyncedChanges)) {
      if (change.directory().equals(path)) {
        change.applyTo(durableInodes);
        String removedPrefix = change.removedPath() + "/";
        unsyncedChanges.removeIf(other -> (other.directory() + "/").startsWith(removedPrefix));
      }
    }
    unsyncedChanges.removeIf(change -> change.directory().equals(path));
  }

  @Override
  public synchronized long getTotalBytes() {
    return capacityBytes;
  }

  @Override
  public synchronized long getAvailableBytes() {
    long usedBytes =
        visibleInodes.values().stream().distinct().mapToLong(SimulatedInode::getSize).sum();
    return Math.max(0, capacityBytes - usedBytes);
  }

  private static Map<String, SimulatedInode> getDescendants(
      NavigableMap<String, SimulatedInode> inodes, String path) {
    // '0' is the character after '/'.
    return path.isEmpty() ? inodes : inodes.subMap(path + "/", path + "0");
  }

  private boolean isDirectory(String path) {
    SimulatedInode inode = visibleInodes.get(path);
    return path.isEmpty() || (inode != null && inode.isDirectory());
  }

  private SimulatedInode getInode(String path) {
    SimulatedInode inode = visibleInodes.get(path);
    if (inode == null) {
      throw new DatabaseException(SqlState.IO_ERROR, "no such file: path=" + path);
    }
    return inode;
  }

  private void changeDirectory(DirectoryChange change) {
    beginChange();
    if (!isDirectory(change.directory())) {
      throw new DatabaseException(
          SqlState.IO_ERROR, "no such directory: path=" + change.directory());
    }
    change.applyTo(visibleInodes);
    unsyncedChanges.add(change);
  }

  private void beginChange() {
    if (operationsUntilPowerLoss > 0 && --operationsUntilPowerLoss == 0) {
      losePower();
    }
    checkPower();
  }

  private void checkPower() {
    if (!hasPower) {
      throw new SimulatedCrash();
    }
  }

  private final class OpenFile implements DiskFile {
    private final String path;
    private final SimulatedInode inode;
    private boolean isClosed;

    OpenFile(String path, SimulatedInode inode) {
      this.path = path;
      this.inode = inode;
    }

    @Override
    public void read(long position, ByteBuffer destination, IoPriority priority) {
      synchronized (SimulatedDisk.this) {
        if (position + destination.remaining() > getSize()) {
          throw new DatabaseException(
              SqlState.DATA_CORRUPTED,
              "unexpected end of file \"%s\": position=%d".formatted(path, position));
        }
        inode.read(Math.toIntExact(position), destination);
      }
    }

    @Override
    public void write(long position, ByteBuffer source, IoPriority priority) {
      synchronized (SimulatedDisk.this) {
        beginChange();
        long growthBytes = position + source.remaining() - getSize();
        if (growthBytes > 0 && growthBytes > getAvailableBytes()) {
          throw new DatabaseException(SqlState.DISK_FULL, "no space left: path=" + path);
        }
        inode.write(Math.toIntExact(position), source);
      }
    }

    @Override
    public void sync() {
      synchronized (SimulatedDisk.this) {
        beginChange();
        checkOpen();
        if (shouldFailNextSync) {
          shouldFailNextSync = false;
          hasFailedSync = true;
          inode.failSync(random);
          throw new DatabaseException(SqlState.IO_ERROR, "could not sync: path=" + path);
        }
        inode.sync();
      }
    }

    @Override
    public long getSize() {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        return inode.getSize();
      }
    }

    @Override
    public void truncate(long size) {
      synchronized (SimulatedDisk.this) {
        beginChange();
        checkOpen();
        inode.truncate(Math.toIntExact(size));
      }
    }

    @Override
    public void close() {
      synchronized (SimulatedDisk.this) {
        isClosed = true;
      }
    }

    private void checkOpen() {
      checkPower();
      if (isClosed) {
        throw new DatabaseException(SqlState.IO_ERROR, "file is closed: path=" + path);
      }
    }
  }
}
