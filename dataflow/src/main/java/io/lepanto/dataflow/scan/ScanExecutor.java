package io.lepanto.dataflow.scan;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.profile.NodeStatistics.Counter;
import io.lepanto.dataflow.task.GatewayLink;
import io.lepanto.dataflow.task.TaskContext;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.expression.ScanConstraints;
import io.lepanto.operator.filter.RuntimeFilter;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.MorselQueue;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.ScanCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Scans the slices that a task owns, all through one view of each fragment. */
public final class ScanExecutor implements AutoCloseable {
  /** Below this many rows for each driver, starting another costs more than it saves. */
  private static final int MIN_ROWS_PER_DRIVER = 4 * RowBatch.TARGET_ROW_COUNT;

  private record FragmentMorsels(ReadView view, List<Morsel> morsels) {}

  /**
   * What a scan reads before any runtime filter is known.
   *
   * @param sliceMasks this node's slices, by fragment
   */
  private record ScanPlan(
      ScanConstraint constraint, Map<Integer, Integer> sliceMasks, List<FragmentMorsels> morsels) {}

  private final TaskState task;
  private final WorkAssignment assignment;
  private final List<Integer> localFragmentIds;
  private final Map<Integer, ReadView> views = new HashMap<>();
  private final IdentityHashMap<Scan, ScanPlan> scanPlans = new IdentityHashMap<>();

  /** Whether every task reads a replicated table, or only the owner of the first fragment. */
  private final boolean replicatesScans;

  public ScanExecutor(TaskState task) {
    this.task = task;
    assignment = task.getAssignment();
    localFragmentIds = assignment.getFragmentIds(task.getNodeId());
    // With a volatile function, the nodes would compute different rows from their copies.
    replicatesScans =
        !assignment.getFragmentIds(assignment.gatewayNodeId()).isEmpty()
            && !PlanNodes.isVolatile(task.getRequest().plan());
  }

  /** Fails if a table or view has changed since the statement was planned. */
  public void checkRelations() {
    List<RelationVersion> relations = task.getRequest().relations();
    if (relations.isEmpty() || localFragmentIds.isEmpty()) {
      return;
    }
    ReadView view = getView(localFragmentIds.getFirst());
    for (RelationVersion relation : relations) {
      relation.checkVersion(CatalogVersions.readVersion(view, relation.name()));
    }
  }

  /** Returns an upper bound on the rows of this node's largest scan under {@code root}. */
  public long countLargestScan(PlanNode root) {
    return PlanNodes.listNodes(root).stream()
        .mapToLong(node -> node instanceof Scan scan ? countRows(planScan(scan).morsels()) : 0)
        .max()
        .orElseThrow();
  }

  public DistributedRows scanTable(Scan scan, List<ScanFilter> offers) {
    Distribution stored = Distribution.deriveForScan(scan);
    ScanPlan plan = planScan(scan);
    List<ColumnConstraint> constraints = new ArrayList<>(plan.constraint().columns());
    List<ScanDriver.KeyFilter> keyFilters = new ArrayList<>();
    for (ScanFilter offer : offers) {
      boolean isPartitionedOnKey = stored instanceof Hashed hashed && hashed.isOn(offer.columns());
      RuntimeFilter filter =
          offer.factory().createFilter(isPartitionedOnKey, countRows(plan.morsels()));
      if (filter != null) {
        int[] keyColumns = Columns.findIndexes(scan.tableColumns(), offer.columns());
        keyFilters.add(new ScanDriver.KeyFilter(keyColumns, filter));
        for (int keyIndex = 0; keyIndex < keyColumns.length; keyIndex++) {
          constraints.add(filter.getConstraint(keyIndex, keyColumns[keyIndex]));
        }
      }
    }
    List<FragmentMorsels> morsels =
        keyFilters.isEmpty()
            ? plan.morsels()
            : listMorsels(scan, plan.sliceMasks(), new ScanConstraint(constraints));
    return new DistributedRows(
        scan.columns(),
        createSource(scan, keyFilters, morsels),
        stored == Fixed.REPLICATED && !replicatesScans ? Fixed.ARBITRARY : stored);
  }

  @Override
  public void close() {
    views.values().forEach(ReadView::close);
  }

  private RowSource createSource(
      Scan scan, List<ScanDriver.KeyFilter> keyFilters, List<FragmentMorsels> morsels) {
    TaskContext context = task.getContext();
    NodeStatistics statistics = task.getStatistics(scan);
    ScanDriver.Specification specification =
        new ScanDriver.Specification(
            scan,
            keyFilters,
            task.getStatementContext(),
            statistics,
            task.getOptions().measuresTime());
    int driverCount =
        (int)
            Math.min(
                context.getDriverCount(), Math.ceilDiv(countRows(morsels), MIN_ROWS_PER_DRIVER));

    return consumers -> {
      List<MorselQueue> queues =
          morsels.stream().map(fragment -> fragment.view().openQueue(fragment.morsels())).toList();
      try {
        context.runDrivers(
            driverCount,
            _ -> {
              BatchConsumer consumer = consumers.get();
              ScanDriver driver = new ScanDriver(specification, context, consumer);
              for (int index = 0; index < queues.size(); index++) {
                ScanCursor cursor = morsels.get(index).view().createCursor();
                Morsel morsel;
                while (!consumer.isSatisfied()
                    && (morsel = queues.get(index).pollMorsel()) != null) {
                  driver.scanMorsel(cursor, morsel);
                  statistics.addFinishedRows(morsel.getRowCount());
                }
                statistics.addCount(Counter.READ_BYTES, cursor.getBytesRead());
              }
              consumer.finish();
            });
      } finally {
        queues.forEach(MorselQueue::close);
      }
    };
  }

  private ScanPlan planScan(Scan scan) {
    return scanPlans.computeIfAbsent(scan, this::createScanPlan);
  }

  private ScanPlan createScanPlan(Scan scan) {
    TableSchema schema = scan.table().schema();
    ScanConstraint constraint = ScanConstraints.derive(scan, task.getStatementContext());
    SortedMap<Integer, Integer> neededSlices =
        schema.isReplicated()
            ? new TreeMap<>(Map.of(chooseReplicaFragment(), 1))
            : SlicePruner.findSlices(schema, constraint, assignment.getFragmentCount());
    Map<Integer, Integer> localSlices = new TreeMap<>();
    neededSlices.forEach(
        (fragmentId, sliceMask) -> {
          task.checkAvailable(fragmentId);
          int ownedMask = assignment.getSliceMask(fragmentId, task.getNodeId());
          if (schema.isReplicated() && replicatesScans) {
            localSlices.put(fragmentId, sliceMask);
          } else if ((sliceMask & ownedMask) != 0) {
            localSlices.put(fragmentId, sliceMask & ownedMask);
          }
        });
    GatewayLink gateway = task.getGateway();
    if (gateway != null) {
      gateway.getTransaction().recordScan(schema.tableId(), constraint, neededSlices.keySet());
    }
    List<FragmentMorsels> morsels = listMorsels(scan, localSlices, constraint);
    task.getStatistics(scan).setPlannedRowCount(countRows(morsels));
    return new ScanPlan(constraint, localSlices, morsels);
  }

  /** Returns the fragment whose copy of a replicated table is read. */
  private int chooseReplicaFragment() {
    if (replicatesScans) {
      return localFragmentIds.getFirst();
    }
    int fragmentId = 0;
    while (fragmentId < assignment.getFragmentCount() - 1
        && assignment.unavailableFragmentIds().contains(fragmentId)) {
      fragmentId++;
    }
    return fragmentId;
  }

  private List<FragmentMorsels> listMorsels(
      Scan scan, Map<Integer, Integer> sliceMasks, ScanConstraint constraint) {
    List<FragmentMorsels> morsels = new ArrayList<>();
    sliceMasks.forEach(
        (fragmentId, sliceMask) -> {
          ReadView view = getView(fragmentId);
          morsels.add(
              new FragmentMorsels(
                  view, view.planScan(scan.table().schema().tableId(), sliceMask, constraint)));
        });
    return morsels;
  }

  private ReadView getView(int fragmentId) {
    return views.computeIfAbsent(
        fragmentId, _ -> task.getFragmentAccess().openReadView(task.getTransaction(), fragmentId));
  }

  private static long countRows(List<FragmentMorsels> morsels) {
    return morsels.stream()
        .flatMap(fragment -> fragment.morsels().stream())
        .mapToLong(Morsel::getRowCount)
        .sum();
  }
}
