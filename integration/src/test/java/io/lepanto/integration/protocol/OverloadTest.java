package io.lepanto.integration.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class OverloadTest {
  /** More than a gateway of a two-node cluster may always have outstanding at one fragment. */
  private static final int WAITER_COUNT = 260;

  private static final int EXCESS_COUNT = 60;
  private static final Message INCREMENT =
      Message.createQuery("UPDATE counter SET amount = amount + 1 WHERE id = 0");

  /** Fewer than a fragment may have outstanding, so that only the gateway's queue refuses. */
  private static final int SATURATING_CLIENT_COUNT = 250;

  private static final int REFUSAL_COUNT = 200;

  @TempDir Path directory;

  /**
   * Hashing a parameter makes each transaction cost its gateway about a millisecond, within its
   * budget.
   */
  @Test
  @Timeout(180)
  void refusesWhenEventLoopIsSaturatedAndAppliesOnlyAcknowledgedTransactions() throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, 2, 384);
        WireClient observer = WireClient.connect(cluster, 0);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      observer.runQuery("CREATE TABLE entries (id bigint PRIMARY KEY, digest text)");
      AtomicLong lastId = new AtomicLong();
      AtomicInteger refusalCount = new AtomicInteger();
      List<WireClient> clients = new ArrayList<>();
      while (clients.size() < SATURATING_CLIENT_COUNT) {
        clients.add(WireClient.connect(cluster, 1));
      }
      List<Future<Long>> idSums = new ArrayList<>();
      for (WireClient client : clients) {
        idSums.add(executor.submit(() -> insertUntilRefused(client, lastId, refusalCount)));
      }
      long expectedSum = 0;
      for (Future<Long> idSum : idSums) {
        expectedSum += idSum.get();
      }

      assertThat(observer.runQuery("SELECT sum(id) FROM entries"))
          .contains("D[" + expectedSum + "]");
    }
  }

  /** Returns the sum of the acknowledged ids, and closes {@code client}. */
  private static long insertUntilRefused(
      WireClient client, AtomicLong lastId, AtomicInteger refusalCount) throws IOException {
    long idSum = 0;
    try (client) {
      client.sendLines("Parse s INSERT INTO entries VALUES ($1, md5(repeat($2, 40000)))", "Sync");
      assertThat(client.readUntilReady()).containsExactly("1", "Z I");
      while (refusalCount.get() < REFUSAL_COUNT) {
        long id = lastId.incrementAndGet();
        client.sendLines("Bind - s %d %010d".formatted(id, id), "Execute -", "Sync");
        List<String> replies = client.readUntilReady();
        if (replies.contains("C INSERT 0 1")) {
          idSum += id;
        } else {
          assertThat(replies).containsExactly("E ERROR 57P03", "Z I");
          refusalCount.incrementAndGet();
        }
      }
    }
    return idSum;
  }

  /** A held lock stands in for a fragment that does not keep up. */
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
