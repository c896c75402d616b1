package io.lepanto.workload;

import java.io.IOException;

/** A failure of one node, which begins during the report and is repaired after it. */
public interface Fault {
  /** Returns a description for the results, such as {@code kill node 3}. */
  String getDescription();

  void injectFault() throws IOException, InterruptedException;

  /** Brings the node back, and returns once the cluster is in sync again. */
  void repairFault() throws IOException, InterruptedException;
}
