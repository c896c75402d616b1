package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.analyzer.scope.RangeVariable.Field;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Tracks what the name of a FROM item means as a value, and whether an outer join can make it NULL.
 */
public final class WholeRowTracker {
  /** What it means if all fields of a FROM item are NULL. */
  public enum NullRowMeaning {
    PRESENT,
    ABSENT,
    UNKNOWN
  }

  private final Set<Column> nonNullColumns = new HashSet<>();

  /** By identity, because a subquery's field can equal that of a FROM item inside it. */
  private final IdentityHashMap<Field, NullRowMeaning> meaningsByField = new IdentityHashMap<>();

  private final Set<Field> scalarFields = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Registers and returns a function in FROM. If it has one column, its name means that column. */
  public RowSource addFunction(RowSource function) {
    List<Field> fields = RangeVariable.listExposedFields(function.variables());
    if (fields.size() == 1) {
      scalarFields.addAll(fields);
    }
    return function;
  }

  boolean isScalar(List<Field> fields) {
    return fields.stream().anyMatch(scalarFields::contains);
  }

  void addScan(TableDescriptor table, List<Column> columns) {
    for (int index = 0; index < columns.size(); index++) {
      if (!table.columns().get(index).isNullable()) {
        nonNullColumns.add(columns.get(index));
      }
    }
  }

  /** Registers the input of an outer join that is NULL for the other's unmatched rows. */
  public void addNullableInput(RowSource input) {
    for (RangeVariable variable : input.variables()) {
      NullRowMeaning meaning =
          variable.fields().stream().anyMatch(field -> nonNullColumns.contains(field.column()))
              ? NullRowMeaning.ABSENT
              : NullRowMeaning.UNKNOWN;
      variable.fields().forEach(field -> meaningsByField.putIfAbsent(field, meaning));
    }
    input.plan().getOutputs().forEach(nonNullColumns::remove);
  }

  NullRowMeaning getMeaning(List<Field> fields) {
    return fields.isEmpty()
        ? NullRowMeaning.UNKNOWN
        : meaningsByField.getOrDefault(fields.getFirst(), NullRowMeaning.PRESENT);
  }
}
