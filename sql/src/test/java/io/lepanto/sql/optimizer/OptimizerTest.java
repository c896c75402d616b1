package io.lepanto.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.sql.ErrorAssertions;
import io.lepanto.sql.explain.PlanPrinter;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Asserts the shape of plans. The SQL scripts of the integration tests assert their results. */
class OptimizerTest {
  private final TestOptimizer optimizer = new TestOptimizer();

  /** Returns the plan without its projections and column ids, one operator or filter to a line. */
  private List<String> explainStatement(String sql) {
    Plan plan = optimizer.optimizeStatement(optimizer.getDatabase().analyzeStatement(sql));
    return PlanPrinter.formatPlan(plan, false, _ -> List.of()).stream()
        .map(line -> line.replaceAll("^ *(-> )?|#\\d+", ""))
        .filter(line -> !line.startsWith("Project"))
        .toList();
  }

  @Test
  void copiesRestrictionsAcrossJoinKeysAndPrunesColumns() {
    assertThat(
            explainStatement("SELECT price FROM orders o, lines l WHERE l.id = o.id AND o.id = $1"))
        .containsExactly(
            "Hash Join INNER ON id = id",
            "Scan lines (id, price)",
            "Filter: id = $1",
            "Scan orders (id)",
            "Filter: id = $1");
  }

  @Test
  void buildsOnTheSmallerSideWhateverTheOrderOfTheTables() {
    for (String tables :
        List.of("regions r, orders o, customers c", "orders o, customers c, regions r")) {
      assertThat(
              explainStatement(
                  "SELECT o.total FROM "
                      + tables
                      + " WHERE o.customer = c.id AND c.region = r.id AND r.name = 'a'"))
          .containsExactly(
              "Hash Join INNER ON customer = id",
              "Scan orders (customer, total)",
              "Hash Join INNER ON region = id",
              "Scan customers (id, region)",
              "Scan regions (id)",
              "Filter: name = 'a'");
    }
  }

  @Test
  void joinsManyTablesWithoutACrossProduct() {
    String tables =
        IntStream.range(0, 60)
            .mapToObj(index -> "customers c" + index)
            .collect(Collectors.joining(", "));
    String chain =
        IntStream.range(0, 59)
            .mapToObj(
                index -> "c%d.region = c%d.id".formatted(index * 7 % 60, (index + 1) * 7 % 60))
            .collect(Collectors.joining(" AND "));
    assertThat(explainStatement("SELECT 1 FROM " + tables + " WHERE " + chain))
        .noneMatch(line -> line.startsWith("Nested Loop"));
  }

  @Test
  void aggregatesBeforeAJoinOnlyIfNoArgumentCanFail() {
    String query =
        "SELECT c.id, %s FROM customers c LEFT JOIN orders ON customer = c.id GROUP BY c.id";
    assertThat(explainStatement(query.formatted("count(total)")))
        .containsExactly(
            "Hash Join RIGHT ON customer = id",
            "Aggregate count := count(total) GROUP BY customer",
            "Scan orders (customer, total)",
            "Scan customers (id)");
    assertThat(explainStatement(query.replace("LEFT", "").formatted("sum(total + 1)")).getFirst())
        .startsWith("Aggregate");
    assertThat(explainStatement(query.replace("LEFT", "").formatted("sum(total + 1)")))
        .filteredOn(line -> line.startsWith("Aggregate"))
        .hasSize(1);
  }

  @Test
  void sharesAGroupingWithAnInitPlanOnlyIfItIsTheSame() {
    String totals = "(SELECT sum(total) AS s FROM orders WHERE total > %d GROUP BY customer) t";
    String query = "SELECT s FROM " + totals + " WHERE s = (SELECT max(s) FROM " + totals + ")";
    assertThat(explainStatement(query.formatted(1, 1)))
        .filteredOn(line -> line.startsWith("Scan"))
        .hasSize(1);
    assertThat(explainStatement(query.formatted(1, 2)))
        .filteredOn(line -> line.startsWith("Scan"))
        .hasSize(2);
  }

  @Test
  void turnsLateralValuesIntoCopiesOfEachRow() {
    assertThat(
            explainStatement(
                "SELECT v FROM orders, LATERAL (VALUES (customer), (total)) t(v) WHERE id = 5"))
        .noneMatch(line -> line.contains("Join"))
        .endsWith("Filter: id = 5");
  }

  @Test
  void findsAJoinKeyInsideADisjunction() {
    assertThat(
            explainStatement(
                "SELECT 1 FROM orders o, lines l WHERE (l.id = o.id AND price = 1 AND total = 2) OR (l.id = o.id AND price = 3 AND total = 4)"))
        .contains("Hash Join INNER ON id = id", "Filter: (price = 1) OR (price = 3)");
  }

  @Test
  void narrowsAnOuterJoinOnlyIfItsPaddedRowsAreRejected() {
    String join = "SELECT 1 FROM orders o LEFT JOIN customers c ON c.id = customer WHERE ";
    assertThat(explainStatement(join + "region > 0")).contains("Hash Join INNER ON customer = id");
    assertThat(explainStatement(join + "region IS NULL"))
        .startsWith("Filter region IS NULL", "Hash Join LEFT ON customer = id");
  }

  @Test
  void keepsFiltersAboveLimitsAndVolatileValues() {
    assertThat(
            explainStatement(
                "SELECT * FROM (SELECT id FROM orders ORDER BY id LIMIT 5) s WHERE id > 1"))
        .containsExactly("Filter id > 1", "Limit 5", "Sort id", "Scan orders (id)");
    assertThat(explainStatement("SELECT * FROM (SELECT random() AS r FROM orders) s WHERE r > $1"))
        .containsExactly("Filter r > $1", "Scan orders ()");
  }

  @Test
  void turnsAnUncorrelatedSubqueryIntoAnInitPlan() {
    assertThat(
            explainStatement(
                "INSERT INTO lines VALUES ($1, (SELECT id FROM regions WHERE id = $2), 1)"))
        .containsExactly(
            "InitPlan $3",
            "Scan regions (id)",
            "Filter: id = $2",
            "Insert on lines",
            "Values (rows=1)");
  }

  @Test
  void turnsCorrelatedSubqueriesIntoHashJoins() {
    assertThat(
            explainStatement(
                "SELECT id FROM customers c WHERE NOT EXISTS (SELECT 1 FROM orders WHERE customer = c.id AND total > region)"))
        .startsWith("Hash Join RIGHT_ANTI ON customer = id", "Join Filter: total > region");
    assertThat(
            explainStatement("SELECT (SELECT count(*) FROM lines WHERE id = o.id) FROM orders o"))
        .containsExactly(
            "Hash Join LEFT ON id = correlation_key",
            "Scan orders (id)",
            "Aggregate count := count() GROUP BY correlation_key",
            "Scan lines (id)");
  }

  @Test
  void materializesTheOuterRowsOnlyIfTheSubqueryCanFail() {
    String query = "SELECT (SELECT sum(%s) FROM lines WHERE id = o.id) FROM orders o";
    assertThat(explainStatement(query.formatted("price / 2")))
        .filteredOn(line -> line.contains("Join"))
        .hasSize(1);
    assertThat(explainStatement(query.formatted("2 / price")))
        .filteredOn(line -> line.contains("Join"))
        .hasSize(2);
  }

  @Test
  void callsAVolatileOutputOnlyForTheRowsWithinTheLimit() {
    Plan plan =
        optimizer.optimizeStatement(
            optimizer
                .getDatabase()
                .analyzeStatement("SELECT random() FROM orders ORDER BY id LIMIT 1"));
    assertThat(Plans.isVolatile(plan.root())).isTrue();
    assertThat(plan.root().getInputs()).singleElement().isInstanceOf(PlanNode.Limit.class);
  }

  @Test
  void keepsNotInAHashJoinDespiteNulls() {
    assertThat(
            explainStatement("SELECT 1 FROM lines WHERE price NOT IN (SELECT id FROM customers)"))
        .startsWith("Hash Join ANTI ON price = id");
    assertThat(
            explainStatement("SELECT 1 FROM lines WHERE price NOT IN (SELECT total FROM orders)"))
        .contains("Hash Join MARK ON price = total AS has_match");
  }

  @Test
  void groupsDistinctValuesBeforeCountingThem() {
    assertThat(explainStatement("SELECT count(DISTINCT customer) FROM orders GROUP BY day"))
        .containsExactly(
            "Aggregate count := count(customer) GROUP BY day",
            "Aggregate GROUP BY day, customer",
            "Scan orders (customer, day)");
    assertThat(explainStatement("SELECT count(DISTINCT id) FROM orders"))
        .containsExactly("Aggregate count := count()", "Scan orders ()");
  }

  @Test
  void removesRepeatedTargetRowsOnlyIfAJoinCanProduceThem() {
    assertThat(
            explainStatement(
                "UPDATE orders SET total = region FROM customers c WHERE c.id = customer"))
        .noneMatch(line -> line.startsWith("Window"));
    assertThat(explainStatement("UPDATE orders o SET total = price FROM lines l WHERE l.id = o.id"))
        .anyMatch(line -> line.startsWith("Window"));
  }

  @Test
  void limitsSubqueriesThatBecomeJoinsButNotInitPlans() {
    assertThat(explainStatement("SELECT 1" + ", (SELECT max(id) FROM regions)".repeat(1_000)))
        .contains("InitPlan $1000");
    ErrorAssertions.assertFailure(
        "54001",
        () -> explainStatement("SELECT 1" + ", (SELECT r.id)".repeat(1_000) + " FROM regions r"));
  }

  @Test
  void readsOnlyTheProposedKeyForAnUpsert() {
    assertThat(
            explainStatement(
                "INSERT INTO lines VALUES ($1, $2, 1) ON CONFLICT (id, number) DO UPDATE SET price = lines.price + 1"))
        .contains("Filter: (id = $1) AND (number = $2)");
  }
}
