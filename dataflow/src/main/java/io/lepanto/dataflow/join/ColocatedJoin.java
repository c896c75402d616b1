package io.lepanto.dataflow.join;

import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.dataflow.distribution.SlicedRows;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.join.HashJoin;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;

/**
 * Joins inputs whose matching rows are on the same node. The result is sliced if the probe side is,
 * and the build side is either sliced or replicated.
 */
record ColocatedJoin(
    TaskState task,
    LocalJoins joins,
    PlanNode.Join join,
    BuildSide build,
    DistributedRows probe,
    List<Column> outputs) {
  /** A table of fewer rows is cheap to build, whatever the probe side. */
  private static final long MIN_SWAPPED_ROW_COUNT = 32_768;

  DistributedRows joinRows() {
    Distribution distribution =
        Distribution.deriveForJoin(join, probe.distribution(), build.getDistribution());
    SlicedRows slicedProbe = probe.sliced();
    SlicedBuildSide slicedBuild = build.getSliced();
    SliceSet ownSlices = task.getOwnSlices();
    if (slicedProbe != null && build.getDistribution() == Distribution.Fixed.REPLICATED) {
      JoinInput buildInput = build.toInput();
      HashJoin.Reusable table =
          joins.createReusableJoin(JoinCriteria.of(join), probe.columns(), buildInput, outputs);
      // A build side that spills would be partitioned again in every round.
      boolean fitsMemory =
          JoinCosts.fitsBroadcast(
              buildInput.weight(), task.getContext().getMemoryAccount().getLimitBytes());
      SlicedRows result =
          new SlicedRows(
              slicedProbe.reader().andThen(table::joinWith),
              slicedProbe.isLarge() && fitsMemory,
              slicedProbe.releaseAction());
      return DistributedRows.createSliced(outputs, result, ownSlices, distribution)
          .addReleaseAction(table::close);
    } else if (slicedBuild == null) {
      return new DistributedRows(
          outputs, joinBuffered(joins, probe.source(), build.getRows()), distribution);
    } else if (slicedProbe == null) {
      return new DistributedRows(
              outputs, joinSlices(probe.source(), slicedBuild, ownSlices), distribution)
          .addReleaseAction(slicedBuild::releaseInput);
    }
    SlicedRows result =
        new SlicedRows(
            slices -> joinSlices(slicedProbe.readSlices(slices), slicedBuild, slices),
            slicedProbe.isLarge() || slicedBuild.isLarge(),
            slicedProbe.releaseAction());
    return DistributedRows.createSliced(outputs, result, ownSlices, distribution)
        .addReleaseAction(slicedBuild::releaseInput);
  }

  private RowSource joinSlices(RowSource probeRows, SlicedBuildSide slicedBuild, SliceSet slices) {
    return consumers -> {
      LocalJoins roundJoins = new LocalJoins(task);
      joinBuffered(roundJoins, probeRows, slicedBuild.getRows(slices)).produce(consumers);
      roundJoins.closeBuffers();
      slicedBuild.takeRows(slices).close();
    };
  }

  /** A large build side is checked against the probe side, in case the plan has them reversed. */
  private RowSource joinBuffered(LocalJoins bufferOwner, RowSource probeRows, RowBuffer buildRows) {
    JoinCriteria criteria = JoinCriteria.of(join);
    JoinInput buildInput = JoinInput.of(build.getColumns(), buildRows);
    if (buildRows.getRowCount() >= MIN_SWAPPED_ROW_COUNT
        && build.getDistribution() != Distribution.Fixed.REPLICATED
        && criteria.canSwapSides()) {
      probeRows =
          new PrefetchedRows(
                  task.getContext(),
                  probeRows,
                  bufferOwner.createBuffer(probe.columns()),
                  buildInput.weight() / LocalJoins.SWAP_RATIO / 4)
              .getRows();
    }
    return bufferOwner.joinRows(
        criteria, JoinInput.of(probe.columns(), probeRows), buildInput, outputs);
  }
}
