package io.lepanto.sql.analyzer.scope;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.plan.Column;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that one FROM item makes visible.
 *
 * @param name the table name or alias, or null for the merged columns of a join
 * @param exposesFields whether unqualified names and {@code *} see the fields. It is false for the
 *     inputs of a join, which exposes their fields itself.
 */
public record RangeVariable(@Nullable String name, List<Field> fields, boolean exposesFields) {
  /** A column under the name that SQL uses for it. */
  public record Field(String name, Column column) {}

  /** Returns the variable for a row of {@code relation}, whose values are in {@code columns}. */
  public static RangeVariable createForRelation(
      String name, Relation relation, List<Column> columns) {
    List<Field> fields = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      ColumnDescriptor column = relation.columns().get(index);
      if (!column.isHidden()) {
        fields.add(new Field(column.name(), columns.get(index)));
      }
    }
    return new RangeVariable(name, fields, true);
  }

  public RangeVariable hideFields() {
    return new RangeVariable(name, fields, false);
  }

  /** Returns the fields that {@code *} expands to, in order. */
  public static List<Field> listExposedFields(List<RangeVariable> variables) {
    return variables.stream()
        .filter(RangeVariable::exposesFields)
        .flatMap(variable -> variable.fields().stream())
        .toList();
  }

  /** Returns both lists as one, after checking that they have no table name in common. */
  public static List<RangeVariable> concatenate(
      List<RangeVariable> left, List<RangeVariable> right) {
    Set<String> names = new HashSet<>();
    List<RangeVariable> variables = Stream.concat(left.stream(), right.stream()).toList();
    for (RangeVariable variable : variables) {
      if (variable.name() != null && !names.add(variable.name())) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            "table name \"" + variable.name() + "\" specified more than once");
      }
    }
    return variables;
  }
}
