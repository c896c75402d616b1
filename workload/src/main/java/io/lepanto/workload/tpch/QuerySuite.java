package io.lepanto.workload.tpch;

import io.lepanto.workload.sql.WorkloadSql;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** A set of queries over the tables of {@link TpchData}. */
public enum QuerySuite {
  /** The 22 queries of the specification. */
  TPCH,
  /** Ad hoc queries with statistics, dates, strings, subqueries and windows. */
  ANALYST;

  /** TPC-H has no timestamp and no NULL. */
  private static final String PAYMENTS_DEFINITION =
      """
      CREATE TABLE payments AS
      SELECT o_orderkey AS order_key, o_custkey AS customer_key, o_totalprice AS amount,
             o_orderdate + (o_orderkey * 7919 % 604800) * interval '1 second' AS paid_at,
             CASE o_orderkey % 3 WHEN 0 THEN 'card' WHEN 1 THEN 'cash' ELSE 'transfer' END AS method,
             CASE WHEN o_orderkey % 11 = 0 THEN round(o_totalprice * 0.1, 2) END AS refund,
             'buyer' || o_custkey || '@shop' || o_custkey % 40 || '.example' AS email
      FROM orders""";

  /** Returns the statements that derive the further tables which the queries read. */
  List<String> listDefinitions() {
    return this == ANALYST ? List.of(PAYMENTS_DEFINITION) : List.of();
  }

  /**
   * Returns the texts by name of the queries at {@code queryNumbers}, from 1, or all if it is
   * empty.
   */
  public SequencedMap<String, String> selectQueries(
      List<Integer> queryNumbers, double scaleFactor) {
    List<Map.Entry<String, String>> queries =
        this == ANALYST
            ? List.copyOf(WorkloadSql.readAnalystQueries().entrySet())
            : IntStream.rangeClosed(1, TpchQueries.QUERY_COUNT)
                .mapToObj(
                    number -> Map.entry("Q" + number, TpchQueries.getQuery(number, scaleFactor)))
                .toList();
    SequencedMap<String, String> selected = new LinkedHashMap<>();
    for (int number :
        queryNumbers.isEmpty()
            ? IntStream.rangeClosed(1, queries.size()).boxed().toList()
            : queryNumbers) {
      if (number < 1 || number > queries.size()) {
        throw new IllegalArgumentException(
            "queryNumber=%d is not between 1 and %d".formatted(number, queries.size()));
      }
      selected.put(queries.get(number - 1).getKey(), queries.get(number - 1).getValue());
    }
    return selected;
  }
}
