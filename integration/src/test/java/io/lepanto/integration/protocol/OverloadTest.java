package io.lepanto.integration.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A held lock stands in for a fragment that does not keep up. */
final class OverloadTest {
  /** More than a gateway of a two-node cluster may always have outstanding at one fragment. */
  private static final int WAITER_COUNT = 260;

  private static final int EXCESS_COUNT = 60;
  private static final Message INCREMENT =
      Message.createQuery("UPDATE counter SET amount = amount + 1 WHERE id = 0");

  @TempDir Path directory;

  @Test
  void refusesExcessAtOnceAndAppliesOnlyAdmittedTransactions() throws Exception {
    List<WireClient> clients = new ArrayList<>();
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 2, 384);
        WireClient holder = WireClient.connect(cluster, 0);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      holder.runQuery("CREATE TABLE counter (id bigint PRIMARY KEY, amount integer)");
      holder.runQuery("INSERT INTO counter VALUES (0, -1); SET lock_preemption_timeout = 0");
      while (clients.size() < WAITER_COUNT + EXCESS_COUNT) {
        clients.add(WireClient.connect(cluster, 1));
      }
      clients.getFirst().sendMessage(INCREMENT);
      assertThat(clients.getFirst().readUntilReady()).contains("C UPDATE 1");

      holder.runQuery("BEGIN; SELECT amount FROM counter WHERE id = 0 FOR UPDATE");
      CompletionService<List<String>> replies = new ExecutorCompletionService<>(executor);
      for (int index = 0; index < clients.size(); index++) {
        if (index == WAITER_COUNT) {
          Thread.sleep(1000); // A fragment is behind only after a silence.
        }
        clients.get(index).sendMessage(INCREMENT);
        replies.submit(clients.get(index)::readUntilReady);
      }
      assertThat(replies.take().get()).containsExactly("E ERROR 57P03", "Z I");
      holder.runQuery("ROLLBACK");

      int appliedCount = 0;
      for (int remaining = clients.size() - 1; remaining > 0; remaining--) {
        appliedCount += replies.take().get().contains("C UPDATE 1") ? 1 : 0;
      }
      assertThat(appliedCount).isPositive();
      assertThat(holder.runQuery("SELECT amount FROM counter")).contains("D[" + appliedCount + "]");
    } finally {
      for (WireClient client : clients) {
        client.close();
      }
    }
  }
}
