package io.lepanto.integration.query;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Session settings that change how Lepanto runs a query, and must not change its result. */
enum Strategy {
  DEFAULT(),
  PROCEDURES("table_scan_procedures = aggressive"),
  BROADCAST("join_distribution = broadcast"),
  BROADCAST_PROBE("join_distribution = broadcast_probe", "relay_fan_out = 0"),
  REPARTITION("join_distribution = repartition", "relay_fan_out = 1"),
  REPARTITION_WITHOUT_FILTERS("join_distribution = repartition", "runtime_filters = off"),
  HOT_KEYS("join_distribution = repartition", "skew_handling = aggressive"),
  PRUNED_GROUPS("top_group_pruning = aggressive"),
  STOLEN_SLICES("straggler_avoidance = aggressive"),
  MOVED_PARTITIONS(
      "straggler_avoidance = aggressive",
      "join_distribution = repartition",
      "skew_handling = aggressive"),
  WITHOUT_REMEDIES(
      "skew_handling = off",
      "shared_exchange_credit = off",
      "relay_fan_out = 0",
      "top_group_pruning = off"),
  SPILL("runtime_filters = off", "query_memory_limit = '64kB'");

  private static final String RESET_COMMANDS =
      """
      RESET join_distribution; RESET runtime_filters; RESET skew_handling; RESET top_group_pruning;
      RESET shared_exchange_credit; RESET relay_fan_out; RESET query_memory_limit;
      RESET straggler_avoidance; SET table_scan_procedures = off;
      """;

  private final String commands;

  Strategy(String... assignments) {
    commands =
        Arrays.stream(assignments)
            .map(assignment -> "SET " + assignment + ";")
            .collect(Collectors.joining(" "));
  }

  void applySettings(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(RESET_COMMANDS + commands);
    }
  }
}
