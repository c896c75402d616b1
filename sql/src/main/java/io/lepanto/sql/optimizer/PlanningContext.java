package io.lepanto.sql.optimizer;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Parameter;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state that the passes over one statement share: fresh ids, functions and init plans. */
final class PlanningContext {
  private static final int MAX_SUBQUERY_JOIN_COUNT = 128;

  private final Map<String, List<FunctionSignature>> signaturesByName;
  private final int parameterCount;
  private final List<PlanNode> initPlans = new ArrayList<>();
  private final Map<Integer, Column> outerInputColumns = new HashMap<>();
  private int nextId;
  private int subqueryJoinCount;

  PlanningContext(
      Map<String, List<FunctionSignature>> signaturesByName, int parameterCount, int nextId) {
    this.signaturesByName = signaturesByName;
    this.parameterCount = parameterCount;
    this.nextId = nextId;
  }

  /** Counts a subquery that becomes a join. Even a flat list of them makes a deep plan. */
  void countSubqueryJoin() {
    if (++subqueryJoinCount > MAX_SUBQUERY_JOIN_COUNT) {
      throw new DatabaseException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement has too many subqueries that require a join: maxCount="
              + MAX_SUBQUERY_JOIN_COUNT);
    }
  }

  int allocateId() {
    return nextId++;
  }

  Column createColumn(String name, DataType type) {
    AllocationMeter.reserveBytes(this, Column.PLAN_BYTES);
    return new Column(allocateId(), name, type);
  }

  Column copyColumn(Column column) {
    return createColumn(column.name(), column.type());
  }

  List<Column> copyColumns(List<Column> columns) {
    return columns.stream().map(this::copyColumn).toList();
  }

  /** Registers an uncorrelated one-column query, and returns the parameter that holds its value. */
  Expression addInitPlan(PlanNode plan) {
    initPlans.add(plan);
    return new Parameter(
        parameterCount + initPlans.size() - 1, plan.getOutputs().getFirst().type());
  }

  /**
   * Returns the id of a WITH query for the outer input of a correlated subquery. The scan that
   * emits {@code column} is joined with the subquery, and all other scans compute its domain.
   */
  int addOuterInput(Column column) {
    int cteId = allocateId();
    outerInputColumns.put(cteId, column);
    return cteId;
  }

  boolean isOuterInput(int cteId) {
    return outerInputColumns.containsKey(cteId);
  }

  /** Returns whether {@code scan} is the one that {@link #addOuterInput} joins with a subquery. */
  boolean isJoinedOuterScan(PlanNode.CteScan scan) {
    Column column = outerInputColumns.get(scan.cteId());
    return column != null && scan.columns().contains(column);
  }

  List<PlanNode> getInitPlans() {
    return initPlans;
  }

  /** Returns the overload for exactly these types, or else the polymorphic one. */
  FunctionSignature getFunction(String name, List<DataType> argumentTypes) {
    List<DataType> baseTypes =
        argumentTypes.stream().map(type -> DataType.of(type.kind())).toList();
    return Stream.of(baseTypes, Collections.nCopies(baseTypes.size(), DataType.UNKNOWN))
        .flatMap(
            types ->
                signaturesByName.getOrDefault(name, List.of()).stream()
                    .filter(signature -> signature.argumentTypes().equals(types)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "no such function: name=" + name + ", argumentTypes=" + argumentTypes));
  }

  AggregateCall createAggregate(String name, List<Column> arguments, @Nullable Column filter) {
    FunctionSignature function = getFunction(name, arguments.stream().map(Column::type).toList());
    DataType type =
        function.resultType().equals(DataType.UNKNOWN)
            ? arguments.getFirst().type()
            : function.resultType();
    return new AggregateCall(
        createColumn(name, type), function, arguments, false, filter, List.of());
  }

  /** Appends, as the last output, the number of each row within its partition. */
  PlanNode addRowNumber(PlanNode input, List<Column> partitionBy, List<SortKey> orderBy) {
    WindowCall call =
        new WindowCall(
            createColumn("row_number", DataType.BIGINT),
            getFunction("row_number", List.of()),
            List.of(),
            null,
            WindowCall.WHOLE_PARTITION);
    return new Window(input, partitionBy, orderBy, List.of(call));
  }
}
