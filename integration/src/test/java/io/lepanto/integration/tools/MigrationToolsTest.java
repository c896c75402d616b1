package io.lepanto.integration.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.client.Endpoint;
import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import liquibase.CatalogAndSchema;
import liquibase.Liquibase;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.ClassLoaderResourceAccessor;
import liquibase.snapshot.DatabaseSnapshot;
import liquibase.snapshot.SnapshotControl;
import liquibase.snapshot.SnapshotGeneratorFactory;
import liquibase.structure.DatabaseObject;
import liquibase.structure.core.ForeignKey;
import liquibase.structure.core.Index;
import liquibase.structure.core.Sequence;
import liquibase.structure.core.Table;
import liquibase.structure.core.UniqueConstraint;
import liquibase.structure.core.View;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs Flyway and Liquibase. */
@ExtendWith(SharedServers.class)
final class MigrationToolsTest {
  private static final String COUNT_RELATIONS =
      "SELECT count(*) FROM pg_class WHERE relnamespace = 'public'::regnamespace";

  private final LocalCluster cluster;
  private final Endpoint endpoint;

  MigrationToolsTest(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    endpoint = Endpoint.createForNode(cluster, 0);
  }

  @Test
  void flywayAppliesEachMigrationOnceFromConcurrentNodes() throws Exception {
    List<Flyway> instances = List.of(loadFlyway(0), loadFlyway(1), loadFlyway(2));
    List<CompletableFuture<Integer>> migrationCounts =
        instances.stream()
            .map(
                flyway ->
                    CompletableFuture.supplyAsync(
                        () -> flyway.migrate().migrationsExecuted, Thread::startVirtualThread))
            .toList();

    assertThat(migrationCounts.stream().mapToInt(CompletableFuture::join).sum()).isEqualTo(3);
    assertThat(endpoint.queryValue("SELECT sum(amount) FROM payout")).isEqualTo("150.0000");
    Flyway flyway = instances.getFirst();
    flyway.validate();
    assertThat(flyway.info().current().getVersion()).hasToString("2");

    flyway.clean();
    assertThat(endpoint.queryValue(COUNT_RELATIONS)).isEqualTo("0");
  }

  @Test
  void liquibaseUpdatesInspectsAndRollsBack() throws Exception {
    // By default, Liquibase reports its use to its vendor.
    System.setProperty("liquibase.analytics.enabled", "false");
    try (Connection connection = endpoint.openConnection();
        Liquibase liquibase =
            new Liquibase(
                "tools/liquibase.yaml",
                new ClassLoaderResourceAccessor(),
                new JdbcConnection(connection))) {
      liquibase.update();
      liquibase.update();
      assertThat(endpoint.queryValue("SELECT string_agg(title || discount, ',') FROM offer"))
          .isEqualTo("spring1.50");

      DatabaseSnapshot snapshot =
          SnapshotGeneratorFactory.getInstance()
              .createSnapshot(
                  CatalogAndSchema.DEFAULT,
                  liquibase.getDatabase(),
                  new SnapshotControl(liquibase.getDatabase()));
      assertThat(snapshot.get(Table.class)).extracting(Table::getRemarks).contains("A promotion");
      assertThat(listNames(snapshot, View.class)).containsExactly("offer");
      assertThat(listNames(snapshot, Sequence.class)).containsExactly("voucher_number");
      assertThat(listNames(snapshot, ForeignKey.class)).containsExactly("voucher_campaign");
      assertThat(listNames(snapshot, UniqueConstraint.class)).containsExactly("campaign_title_key");
      assertThat(listNames(snapshot, Index.class)).contains("voucher_by_campaign");

      liquibase.rollback(1, "");
      assertThat(endpoint.queryValue("SELECT to_regclass('offer')")).isNull();
      assertThat(endpoint.queryValue("SELECT count(*) FROM databasechangelog")).isEqualTo("1");

      liquibase.dropAll();
    }
    assertThat(endpoint.queryValue(COUNT_RELATIONS)).isEqualTo("0");
  }

  private static List<String> listNames(
      DatabaseSnapshot snapshot, Class<? extends DatabaseObject> type) {
    return snapshot.get(type).stream().map(DatabaseObject::getName).toList();
  }

  private Flyway loadFlyway(int nodeId) throws IOException {
    Endpoint node = Endpoint.createForNode(cluster, nodeId);
    return Flyway.configure()
        .dataSource(node.formatUrl(), node.user(), node.password())
        .locations("classpath:tools/flyway")
        .cleanDisabled(false)
        .load();
  }
}
