package io.lepanto.keyed;

/** When a statement that reads a table without a key runs as procedures, and not as a dataflow. */
public enum TableScanPolicy {
  /** As the {@link TableScanAdmission} decides. */
  ON,
  OFF,
  /** Always, for tests. */
  AGGRESSIVE
}
