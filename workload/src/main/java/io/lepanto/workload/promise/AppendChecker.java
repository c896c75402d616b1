package io.lepanto.workload.promise;

import io.lepanto.workload.promise.Access.Append;
import io.lepanto.workload.promise.Access.Read;
import io.lepanto.workload.promise.DependencyGraph.Dependency;
import io.lepanto.workload.promise.DependencyGraph.Edge;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks a history of appends and reads for strict serializability. Elements are unique, so a read
 * reveals which transactions preceded it, and a list's final value reveals the order of its
 * writers. The method is that of Kingsbury and Alvaro's Elle.
 */
final class AppendChecker {
  private final List<Operation<List<Access>, List<Access>>> operations;
  private final Map<Long, List<Integer>> finalState;
  private final Findings findings;
  private final DependencyGraph graph;
  private final Map<Element, Integer> writerIndexes = new HashMap<>();

  private record Element(long key, int value) {}

  /**
   * Creates a checker for one use.
   *
   * @param operations each with its intended appends as the request, and all accesses as response
   */
  AppendChecker(
      List<Operation<List<Access>, List<Access>>> operations,
      Map<Long, List<Integer>> finalState,
      Findings findings) {
    this.operations = operations;
    this.finalState = finalState;
    this.findings = findings;
    graph = new DependencyGraph(operations.stream().map(Operation::attempt).toList());
  }

  void checkHistory() {
    for (int index = 0; index < operations.size(); index++) {
      checkAppends(index);
    }
    finalState.forEach(this::checkFinalValue);
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index).isCommitted()) {
        checkReads(index);
      }
    }
    if (!reportCycle(Property.SERIALIZABILITY)) {
      graph.addRealTimeEdges();
      reportCycle(Property.REAL_TIME_ORDER);
    }
  }

  private void checkAppends(int index) {
    Operation<List<Access>, List<Access>> operation = operations.get(index);
    boolean isAnyApplied = false;
    boolean isAnyMissing = false;
    Map<Long, Integer> lastPositions = new HashMap<>();
    for (Access access : operation.isCommitted() ? operation.getResponse() : operation.request()) {
      if (access instanceof Append(long key, int element, boolean isConditional)) {
        writerIndexes.put(new Element(key, element), index);
        int position = getFinalValue(key).indexOf(element);
        isAnyApplied |= position >= 0;
        isAnyMissing |= position < 0 && (operation.isCommitted() || !isConditional);
        Integer lastPosition = position < 0 ? null : lastPositions.put(key, position);
        if (Access.isListKey(key) && lastPosition != null && lastPosition > position) {
          findings.addViolation(Property.SERIALIZABILITY, "appends were reordered: " + operation);
        }
      }
    }
    if (isAnyApplied && isAnyMissing) {
      findings.addViolation(Property.ATOMICITY, "only some appends are present: " + operation);
    }
    if (isAnyApplied || isAnyMissing) {
      findings.checkOutcome(operation, operation.isCommitted() ? !isAnyMissing : isAnyApplied);
    }
  }

  private void checkFinalValue(long key, List<Integer> elements) {
    if (Set.copyOf(elements).size() < elements.size()) {
      findings.addViolation(
          Property.ATOMICITY, "key %d has a duplicate element: %s".formatted(key, elements));
    }
    Integer previousWriter = null;
    for (int element : elements) {
      Integer writer = writerIndexes.get(new Element(key, element));
      if (writer == null) {
        findings.addViolation(
            Property.INTEGRITY, "no transaction appended %d to key %d".formatted(element, key));
      } else if (previousWriter != null && Access.isListKey(key)) {
        graph.addEdge(previousWriter, writer, Dependency.WRITE_WRITE, key);
      }
      previousWriter = writer;
    }
  }

  private void checkReads(int index) {
    Set<Element> earlierAppends = new HashSet<>();
    for (Access access : operations.get(index).getResponse()) {
      switch (access) {
        case Append append -> earlierAppends.add(new Element(append.key(), append.element()));
        case Read read -> checkRead(index, read, earlierAppends);
      }
    }
  }

  private void checkRead(int index, Read read, Set<Element> earlierAppends) {
    long key = read.key();
    List<Integer> seen = read.elements();
    List<Integer> finalValue = getFinalValue(key);
    boolean isList = Access.isListKey(key);
    boolean isEarlierValue =
        isList
            ? seen.size() <= finalValue.size() && finalValue.subList(0, seen.size()).equals(seen)
            : finalValue.containsAll(seen) && Set.copyOf(seen).size() == seen.size();
    if (!isEarlierValue) {
      findings.addViolation(
          Property.SERIALIZABILITY,
          "key %d ends as %s, which does not extend the read in %s"
              .formatted(key, finalValue, operations.get(index)));
      return;
    }
    for (int position = 0; position < finalValue.size(); position++) {
      Element element = new Element(key, finalValue.get(position));
      Integer writer = writerIndexes.get(element);
      boolean isSeen = isList ? position < seen.size() : seen.contains(element.value());
      // In a list, write-write edges imply the dependencies on all other elements.
      boolean isImplied = isList && position != seen.size() - 1 && position != seen.size();
      if (writer == null) {
        continue;
      }
      if (writer == index && isSeen != earlierAppends.contains(element)) {
        findings.addViolation(
            Property.SERIALIZABILITY,
            "a read of key %d contradicts its own transaction: %s"
                .formatted(key, operations.get(index)));
      } else if (!isImplied && isSeen) {
        graph.addEdge(writer, index, Dependency.WRITE_READ, key);
      } else if (!isImplied) {
        graph.addEdge(index, writer, Dependency.READ_WRITE, key);
      }
    }
  }

  private boolean reportCycle(Property property) {
    List<Edge> cycle = graph.findCycle();
    if (!cycle.isEmpty()) {
      findings.addViolation(
          property,
          cycle.stream()
              .map(this::formatEdge)
              .collect(Collectors.joining("\n", "a dependency cycle:\n", "")));
    }
    return !cycle.isEmpty();
  }

  private String formatEdge(Edge edge) {
    String key =
        edge.dependency() == Dependency.REAL_TIME
            ? ""
            : " on key %d, which ends as %s".formatted(edge.key(), getFinalValue(edge.key()));
    return "%s\n  precedes the next by %s%s"
        .formatted(operations.get(edge.source()), edge.dependency(), key);
  }

  private List<Integer> getFinalValue(long key) {
    return finalState.getOrDefault(key, List.of());
  }
}
