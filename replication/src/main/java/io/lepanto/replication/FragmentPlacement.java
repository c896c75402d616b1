package io.lepanto.replication;

/**
 * The members of a fragment's latest known configuration.
 *
 * @param epoch grows with each change of members; 0 until the first is known
 * @param isBackupComplete whether the backup holds the whole fragment and not only recent log
 * @param canHavePrimary false if the fragment cannot serve until a silent node responds, or an
 *     operator acts
 * @param refusalReason why its copies have been unable to recover it, or empty
 */
public record FragmentPlacement(
    long epoch,
    int primaryNodeId,
    int backupNodeId,
    boolean isBackupComplete,
    boolean canHavePrimary,
    String refusalReason) {
  /** Creates the placement of a fragment whose recovery has not failed. */
  public FragmentPlacement(
      long epoch,
      int primaryNodeId,
      int backupNodeId,
      boolean isBackupComplete,
      boolean canHavePrimary) {
    this(epoch, primaryNodeId, backupNodeId, isBackupComplete, canHavePrimary, "");
  }
}
