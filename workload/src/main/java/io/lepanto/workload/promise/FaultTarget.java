package io.lepanto.workload.promise;

import java.io.IOException;
import java.time.Duration;
import java.util.Random;

/**
 * A cluster whose processes and disks a fault schedule controls. Disk operations need a dead node.
 */
public interface FaultTarget {
  boolean isRunning(int nodeId) throws IOException;

  /** Kills the nodes at once, with no chance to clean up. */
  void killNodes(int... nodeIds) throws IOException, InterruptedException;

  /** Asks a node to hand its roles over and exit, without waiting for it. */
  void requestStop(int nodeId) throws IOException;

  /** Launches a dead node, without waiting for it. */
  void launchNode(int nodeId) throws IOException;

  /** Launches a dead node whose wall clock follows {@link #setClockOffset}. */
  void launchNodeWithClockOffset(int nodeId) throws IOException;

  /** Sets the difference from the true time, which takes effect within a second. */
  void setClockOffset(int nodeId, Duration offset) throws IOException;

  void pauseNode(int nodeId) throws IOException, InterruptedException;

  void resumeNode(int nodeId) throws IOException, InterruptedException;

  void eraseDisk(int nodeId) throws IOException;

  /** Copies a node's data for one later {@link #restoreDisk}. */
  void saveDisk(int nodeId) throws IOException;

  void restoreDisk(int nodeId) throws IOException;

  /** Overwrites, truncates or deletes a few of a node's files, and returns what it did. */
  String damageDisk(int nodeId, Random random) throws IOException;

  /** Flips a bit of the log record that contains {@code marker}. Returns whether there is one. */
  boolean damageLogRecord(int nodeId, int fragmentId, String marker) throws IOException;

  /** Returns whether every node serves and every fragment has both home copies in sync. */
  boolean isInSync() throws IOException;
}
