package io.lepanto.dataflow.scan;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.QueryOptions;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.dataflow.distribution.SlicedRows;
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
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.MorselQueue;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.ScanCursor;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Scans the slices that a task owns or steals, all through one view of each fragment. */
public final class ScanExecutor {
  /** A scan with fewer rows for each driver is too short to gain from work stealing. */
  private static final long MIN_LARGE_ROWS_PER_DRIVER = 1 << 17;

  /** Below this many rows for each driver, starting another costs more than it saves. */
  private static final int MIN_ROWS_PER_DRIVER = 4 * RowBatch.TARGET_ROW_COUNT;

  private record FragmentMorsels(int fragmentId, ReadView view, List<Morsel> morsels) {
    FragmentMorsels selectSlices(int sliceMask) {
      return new FragmentMorsels(
          fragmentId,
          view,
          morsels.stream().filter(morsel -> (sliceMask & (1 << morsel.getSlice())) != 0).toList());
    }
  }

  /**
   * What a scan reads before any runtime filter is known.
   *
   * @param sliceMasks the slices that can have matching rows, by fragment
   * @param morsels those of this node's own slices
   */
  private record ScanPlan(
      ScanConstraint constraint, Map<Integer, Integer> sliceMasks, List<FragmentMorsels> morsels) {
    List<FragmentMorsels> selectMorsels(Map<Integer, Integer> ownMasks) {
      return morsels.stream()
          .map(fragment -> fragment.selectSlices(ownMasks.getOrDefault(fragment.fragmentId(), 0)))
          .toList();
    }
  }

  /** A join's filters on the table columns at {@code keyColumns}. */
  private record KeyFilters(int[] keyColumns, ScanFilter.SliceFilters filters) {}

  private final TaskState task;
  private final WorkAssignment assignment;
  private final List<Integer> localFragmentIds;

  private final IdentityHashMap<Scan, ScanPlan> scanPlans = new IdentityHashMap<>();
  private final IdentityHashMap<Scan, TopRowBound> topRowBounds = new IdentityHashMap<>();

  /** Whether every task reads a replicated table, or only the owner of the first fragment. */
  private final boolean replicatesScans;

  private final boolean allowsStealing;

  public ScanExecutor(TaskState task) {
    this.task = task;
    assignment = task.getAssignment();
    localFragmentIds = assignment.getFragmentIds(task.getNodeId());
    for (PlanNode node : PlanNodes.listNodes(task.getRequest().plan())) {
      TopRowBound bound = TopRowBound.match(node);
      if (bound != null) {
        topRowBounds.put(bound.scan(), bound);
      }
    }
    // With a volatile function, the nodes would compute different rows from their copies.
    boolean isVolatile = PlanNodes.isVolatile(task.getRequest().plan());
    replicatesScans =
        !isVolatile && !assignment.getFragmentIds(assignment.gatewayNodeId()).isEmpty();
    allowsStealing =
        !isVolatile
            && task.getOptions().stragglerAvoidance() != QueryOptions.StragglerAvoidance.OFF
            && assignment.readers().stream().anyMatch(readerIds -> readerIds.size() > 1);
  }

  /** Fails if a table or view has changed since the statement was planned. */
  public void checkRelations() {
    List<RelationVersion> relations = task.getRequest().relations();
    if (relations.isEmpty() || localFragmentIds.isEmpty()) {
      return;
    }
    ReadView view = task.getViews().getView(localFragmentIds.getFirst());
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
    long rowCount = countRows(plan.morsels());
    List<KeyFilters> filters = new ArrayList<>();
    for (ScanFilter offer : offers) {
      boolean isPartitionedOnKey = stored instanceof Hashed hashed && hashed.isOn(offer.columns());
      filters.add(
          new KeyFilters(
              Columns.findIndexes(scan.tableColumns(), offer.columns()),
              offer.factory().createFilter(isPartitionedOnKey, rowCount)));
    }
    StatementContext statement = task.getStatementContext();
    SlicedRows sliced =
        new SlicedRows(
            slices ->
                consumers -> scanSlices(scan, plan, slices, filters, statement).produce(consumers),
            isLarge(plan.morsels()),
            task.getStatistics(scan)::markComplete);
    DistributedRows rows =
        DistributedRows.createSliced(
            scan.columns(),
            sliced,
            task.getOwnSlices(),
            stored == Fixed.REPLICATED && !replicatesScans ? Fixed.ARBITRARY : stored);
    return allowsStealing && stored != Fixed.REPLICATED ? rows : rows.withSource(rows.source());
  }

  private RowSource scanSlices(
      Scan scan,
      ScanPlan plan,
      SliceSet slices,
      List<KeyFilters> offers,
      StatementContext statement) {
    Map<Integer, Integer> sliceMasks = selectSlices(scan, plan.sliceMasks(), slices);
    List<FragmentMorsels> morsels =
        task.getOwnSlices().containsAll(slices)
            ? plan.selectMorsels(sliceMasks)
            : listMorsels(scan, sliceMasks, plan.constraint());
    List<ColumnConstraint> constraints = new ArrayList<>(plan.constraint().columns());
    List<ScanDriver.KeyFilter> keyFilters = new ArrayList<>();
    for (KeyFilters offer : sliceMasks.isEmpty() ? List.<KeyFilters>of() : offers) {
      List<ValueRange> ranges = offer.filters().findRanges();
      if (ranges != null) {
        constraints.add(new ColumnConstraint(offer.keyColumns()[0], ranges, false));
      }
      RuntimeFilter filter = offer.filters().getFilter(slices, countRows(morsels));
      if (filter != null) {
        int[] keyColumns = offer.keyColumns();
        keyFilters.add(new ScanDriver.KeyFilter(keyColumns, filter));
        for (int keyIndex = 0; keyIndex < keyColumns.length; keyIndex++) {
          constraints.add(filter.getConstraint(keyIndex, keyColumns[keyIndex]));
        }
      }
    }
    return createSource(
        scan,
        keyFilters,
        statement,
        constraints.size() == plan.constraint().columns().size()
            ? morsels
            : listMorsels(scan, sliceMasks, new ScanConstraint(constraints)));
  }

  /** Returns the part of {@code neededMasks} that a node reads for {@code slices}, by fragment. */
  private Map<Integer, Integer> selectSlices(
      Scan scan, Map<Integer, Integer> neededMasks, SliceSet slices) {
    if (scan.table().schema().isReplicated() && replicatesScans) {
      return neededMasks;
    }
    Map<Integer, Integer> masks = slices.computeMasks();
    masks.replaceAll((fragmentId, mask) -> mask & neededMasks.getOrDefault(fragmentId, 0));
    masks.values().removeIf(mask -> mask == 0);
    return masks;
  }

  private boolean isLarge(List<FragmentMorsels> morsels) {
    return countRows(morsels) >= MIN_LARGE_ROWS_PER_DRIVER * task.getContext().getDriverCount();
  }

  private RowSource createSource(
      Scan scan,
      List<ScanDriver.KeyFilter> keyFilters,
      StatementContext statement,
      List<FragmentMorsels> morsels) {
    TaskContext context = task.getContext();
    NodeStatistics statistics = task.getStatistics(scan);
    ScanDriver.Specification specification =
        new ScanDriver.Specification(
            scan, keyFilters, statement, statistics, task.getOptions().measuresTime());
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
    List<Integer> repeatedIds = task.getRequest().repeatedFragmentIds();
    if (repeatedIds != null && !schema.isReplicated()) {
      neededSlices.keySet().retainAll(repeatedIds);
    }
    neededSlices.keySet().forEach(task::checkAvailable);
    GatewayLink gateway = task.getGateway();
    if (gateway != null) {
      gateway.recordScan(scan, constraint, neededSlices.keySet());
    }
    List<FragmentMorsels> morsels =
        listMorsels(scan, selectSlices(scan, neededSlices, task.getOwnSlices()), constraint);
    ColumnConstraint bound = findTopRowBound(scan, morsels);
    if (bound != null) {
      constraint =
          new ScanConstraint(
              Stream.concat(constraint.columns().stream(), Stream.of(bound)).toList());
      morsels =
          listMorsels(scan, selectSlices(scan, neededSlices, task.getOwnSlices()), constraint);
    }
    if (isLarge(morsels)) {
      task.recordLargeScan();
    }
    task.getStatistics(scan).setPlannedRowCount(countRows(morsels));
    return new ScanPlan(constraint, neededSlices, morsels);
  }

  private @Nullable ColumnConstraint findTopRowBound(Scan scan, List<FragmentMorsels> morsels) {
    TopRowBound bound = topRowBounds.get(scan);
    if (bound == null) {
      return null;
    }
    IdentityHashMap<Morsel, ReadView> views = new IdentityHashMap<>();
    morsels.forEach(
        fragment -> fragment.morsels().forEach(morsel -> views.put(morsel, fragment.view())));
    StatementContext statement = task.getStatementContext();
    TopRowBound.Sampler sampler =
        (morsel, columnScan, consumer) -> {
          ScanDriver.Specification specification =
              new ScanDriver.Specification(
                  columnScan, List.of(), statement, task.getStatistics(scan), false);
          new ScanDriver(specification, task.getContext(), consumer)
              .scanMorsel(requireNonNull(views.get(morsel)).createCursor(), morsel);
        };
    return bound.deriveConstraint(
        morsels.stream().flatMap(fragment -> fragment.morsels().stream()).toList(),
        sampler,
        statement);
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
          ReadView view = task.getViews().getView(fragmentId);
          morsels.add(
              new FragmentMorsels(
                  fragmentId,
                  view,
                  planMorsels(view, scan.table().schema(), fragmentId, sliceMask, constraint)));
        });
    return morsels;
  }

  private List<Morsel> planMorsels(
      ReadView view, TableSchema schema, int fragmentId, int sliceMask, ScanConstraint constraint) {
    List<Morsel> morsels = new ArrayList<>();
    SlicePruner.divideKeys(schema, constraint, fragmentId, assignment.getFragmentCount())
        .forEach(
            (keyMask, keyConstraint) -> {
              if ((keyMask & sliceMask) != 0) {
                morsels.addAll(view.planScan(schema.tableId(), keyMask & sliceMask, keyConstraint));
              }
            });
    return morsels;
  }

  private static long countRows(List<FragmentMorsels> morsels) {
    return morsels.stream()
        .flatMap(fragment -> fragment.morsels().stream())
        .mapToLong(Morsel::getRowCount)
        .sum();
  }
}
