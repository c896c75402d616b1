package io.lepanto.keyed;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.PlanNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a lookup finds the rows of a scan.
 *
 * @param access to the table, or to the entries of {@code index} if that is not null
 * @param topRows not null if it reads only the first rows of each range
 */
record AccessPath(
    Extent extent, KeyAccess access, @Nullable IndexAccess index, @Nullable TopRows topRows) {
  /** How much a lookup reads for each of its input rows, from least to most. */
  enum Extent {
    ROW,
    RANGE,
    REPLICATED_TABLE,
    /** The first rows of every slice. */
    TOP_ROWS,
    /** A range of every slice, or all of it. */
    DISTRIBUTED_TABLE;

    boolean hasKey() {
      return this == ROW || this == RANGE;
    }

    boolean readsAllFragments() {
      return this == TOP_ROWS || this == DISTRIBUTED_TABLE;
    }
  }

  /**
   * Returns the narrowest path to the rows that satisfy {@code conjuncts}.
   *
   * @param locksRows whether the rows themselves must be read, even if an index has their columns
   */
  static AccessPath choose(
      PlanNode.Scan scan,
      List<Expression> conjuncts,
      @Nullable TopRows topRows,
      boolean locksRows) {
    IndexAccess narrowest = IndexAccess.find(scan, conjuncts, locksRows);
    AccessPath keyed = create(scan, conjuncts, narrowest, topRows);
    AccessPath path =
        keyed.extent != Extent.DISTRIBUTED_TABLE || keyed.access.isBounded()
            ? keyed
            : IndexAccess.listAccesses(scan, conjuncts, locksRows)
                .filter(index -> index.access().isBounded())
                .max(Comparator.comparingInt(index -> index.access().prefix().size()))
                .map(index -> create(scan, conjuncts, index, topRows))
                .orElse(keyed);
    if (topRows == null || path.extent == Extent.ROW || path.topRows != null) {
      return path;
    }
    return Stream.concat(
            Stream.of(create(scan, conjuncts, null, topRows)),
            IndexAccess.listAccesses(scan, conjuncts, locksRows)
                .map(index -> create(scan, conjuncts, index, topRows)))
        .filter(ordered -> ordered.topRows != null && ordered.access.residual().isEmpty())
        .filter(ordered -> ordered.extent.compareTo(path.extent) <= 0)
        .findFirst()
        .orElse(path);
  }

  /** Returns whether one step sees all matches of a row, as any join but an inner one requires. */
  boolean findsAllMatchesAtOnce() {
    return !extent.readsAllFragments() && (index == null || index.isCovering() || index.isPoint());
  }

  private static AccessPath create(
      PlanNode.Scan scan,
      List<Expression> conjuncts,
      @Nullable IndexAccess index,
      @Nullable TopRows topRows) {
    PlanNode.Scan source = index == null ? scan : index.entries();
    KeyAccess access = index == null ? KeyAccess.derive(scan, conjuncts) : index.access();
    TableSchema schema = source.table().schema();
    TopRows first =
        topRows == null
            ? null
            : topRows.matchKey(
                PipelineBuilder.selectKey(schema, source.tableColumns()), access.prefix().size());
    boolean isExact = access.residual().isEmpty();
    boolean isLimited =
        access.getExtent(schema, false).readsAllFragments()
            ? isExact && first != null && !first.order().isEmpty()
            : isExact || index == null || index.isCovering();
    return new AccessPath(
        access.getExtent(schema, isLimited), access, index, isLimited ? first : null);
  }
}
