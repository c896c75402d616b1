package io.lepanto.workload.sql;

import java.util.List;

/** The rows of a query as text: the form in which answers are stored, compared and printed. */
public record Answer(List<String> columnNames, List<List<String>> rows) {
  public static List<List<String>> formatRows(List<? extends List<?>> rows) {
    return rows.stream().map(row -> row.stream().map(String::valueOf).toList()).toList();
  }
}
