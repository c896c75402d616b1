package io.lepanto.integration.query;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Session settings that change how Lepanto runs a query, and must not change its result. */
enum Strategy {
  DEFAULT("automatic", "on", "DEFAULT"),
  BROADCAST("broadcast", "on", "DEFAULT"),
  REPARTITION("repartition", "on", "DEFAULT"),
  REPARTITION_WITHOUT_FILTERS("repartition", "off", "DEFAULT"),
  SPILL("automatic", "off", "'64kB'");

  private final String commands;

  Strategy(String joinDistribution, String runtimeFilters, String memoryLimit) {
    commands =
        "SET join_distribution = %s; SET runtime_filters = %s; SET query_memory_limit = %s"
            .formatted(joinDistribution, runtimeFilters, memoryLimit);
  }

  void applySettings(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(commands);
    }
  }
}
