package io.lepanto.keyed;

import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What holds for all stages of a statement together.
 *
 * @param isReadOnly whether it neither writes nor locks rows
 * @param extent that of its widest lookup
 * @param shapeHash equal for statements that differ only in their constants
 */
record StatementSummary(
    boolean isReadOnly, List<String> indexNames, AccessPath.Extent extent, int shapeHash) {
  static StatementSummary create(
      boolean isReadOnly, Program program, List<KeyedStatement> subqueries) {
    Set<String> indexNames = new LinkedHashSet<>();
    Set<AccessPath.Extent> extents = EnumSet.of(AccessPath.Extent.ROW);
    int shapeHash = program.computeShapeHash();
    for (KeyedStatement subquery : subqueries) {
      StatementSummary summary = subquery.getSummary();
      indexNames.addAll(summary.indexNames);
      extents.add(summary.extent);
      shapeHash = Objects.hash(shapeHash, summary.shapeHash);
    }
    for (Program.Lookup lookup : program.listSteps(Program.Lookup.class)) {
      Stream.ofNullable(lookup.indexName()).forEach(indexNames::add);
      extents.add(lookup.getExtent());
    }
    return new StatementSummary(
        isReadOnly, List.copyOf(indexNames), Collections.max(extents), shapeHash);
  }
}
