package io.lepanto.server;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.annotations.SerializedName;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskUse;
import io.lepanto.replication.ReplicaStatus;
import java.util.List;
import java.util.Locale;

/**
 * The body of {@code GET /status}, in JSON with snake-case keys.
 *
 * @param clusterVersion the version whose formats the node writes
 * @param serving whether the node accepts statements
 * @param replicas the replicas that this node holds
 */
public record NodeStatus(
    int nodeId,
    int nodeCount,
    BuildVersion build,
    int clusterVersion,
    boolean serving,
    DiskSpace diskSpace,
    int connectionCount,
    List<Replica> replicas) {
  private static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .setPrettyPrinting()
          .create();

  /**
   * The state of one replica.
   *
   * @param role the replica's current role in lower case, such as {@code primary} or {@code backup}
   * @param inSync whether both home copies of the fragment are current, as far as this node knows
   * @param detail the progress of a recovery in one line, or empty
   * @param refusal why the fragment cannot be recovered, or empty
   */
  public record Replica(
      int fragment, String role, long epoch, boolean inSync, String detail, String refusal) {}

  /** What the free space of the node's disk allows. */
  public enum DiskSpace {
    @SerializedName("sufficient")
    SUFFICIENT,
    /** Bulk writes and spills are refused. */
    @SerializedName("low")
    LOW,
    /** New rows are refused, or the node is about to fail over. */
    @SerializedName("full")
    FULL;

    static DiskSpace measureDisk(Disk disk) {
      if (DiskUse.BULK_WRITE.hasSpace(disk)) {
        return SUFFICIENT;
      }
      return DiskUse.KEYED_WRITE.hasSpace(disk) ? LOW : FULL;
    }
  }

  public static NodeStatus parseJson(String json) {
    return GSON.fromJson(json, NodeStatus.class);
  }

  static Replica describeReplica(ReplicaStatus status) {
    String detail =
        status.totalBytes() > 0 && !status.isInSync()
            ? "copied %d of %d MB"
                .formatted(status.copiedBytes() / 1_000_000, status.totalBytes() / 1_000_000)
            : "";
    return new Replica(
        status.fragmentId(),
        status.role().name().toLowerCase(Locale.ROOT),
        status.epoch(),
        status.isInSync(),
        detail,
        status.refusalReason());
  }

  public String formatJson() {
    return GSON.toJson(this);
  }
}
