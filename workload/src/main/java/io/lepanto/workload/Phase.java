package io.lepanto.workload;

import java.util.Set;

/** The steps of a run, in order. Separate processes can run different ones. */
public enum Phase {
  /** Summarizes the history for {@link #VERIFY}, without a database. Any number of processes. */
  EXPECT,
  /** Creates the tables and fills those that are not history. One process. */
  CREATE,
  /** Loads the history. Any number of processes. */
  LOAD,
  /** Settles draw 39. One process. */
  PREPARE,
  /** Runs the terminals. Any number of processes, at the same time as {@link #REPORT}. */
  SELL,
  /** Seals and settles draw 40 and runs the report. One process. */
  REPORT,
  /** Checks the answers and the tables, and computes the figures. One process. */
  VERIFY;

  /** The phases of a whole run. Without {@link #EXPECT}, {@link #VERIFY} does its work. */
  public static final Set<Phase> DEFAULT = Set.of(CREATE, LOAD, PREPARE, SELL, REPORT, VERIFY);
}
