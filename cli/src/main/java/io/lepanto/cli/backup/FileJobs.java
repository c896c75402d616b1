package io.lepanto.cli.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** One task for each data file, queued by the node that should run it. */
final class FileJobs {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  /** Processes one file. */
  @FunctionalInterface
  interface Task {
    void runTask(FailoverSession session) throws SQLException, IOException, InterruptedException;
  }

  private final Map<Integer, Queue<Task>> tasksByNodeId = new TreeMap<>();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private int taskCount;

  void addTask(int nodeId, Task task) {
    tasksByNodeId.computeIfAbsent(nodeId, _ -> new ConcurrentLinkedQueue<>()).add(task);
    taskCount++;
  }

  /** Runs all tasks, {@code jobCount} at a time for each node. The first failure ends the rest. */
  void runTasks(int jobCount, IntFunction<FailoverSession> sessionFactory, PrintWriter output)
      throws SQLException, IOException, InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<Integer> jobs = new ExecutorCompletionService<>(executor);

      tasksByNodeId.forEach(
          (nodeId, tasks) -> {
            for (int job = 0; job < jobCount; job++) {
              jobs.submit(() -> runJob(sessionFactory.apply(nodeId), tasks));
            }
          });
      try {
        int runningCount = tasksByNodeId.size() * jobCount;
        while (runningCount > 0) {
          Future<Integer> job = jobs.poll(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
          if (job == null) {
            output.printf("%d of %d files%n", finishedCount.get(), taskCount).flush();
          } else {
            job.get();
            runningCount--;
          }
        }
      } catch (ExecutionException failure) {
        switch (failure.getCause()) {
          case SQLException error -> throw error;
          case IOException error -> throw error;
          case RuntimeException error -> throw error;
          case null, default -> throw new IllegalStateException(failure);
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private int runJob(FailoverSession session, Queue<Task> tasks)
      throws SQLException, IOException, InterruptedException {
    try (session) {
      for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
        task.runTask(session);
        finishedCount.incrementAndGet();
      }
    }
    return finishedCount.get();
  }
}
