package io.lepanto.workload.promise;

import io.lepanto.workload.promise.FragmentWorkload.Probe;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Injects one fault at a time, checks what must and must not be available while it lasts, and waits
 * for the recovery. The seed fixes the order, the nodes and the delays.
 */
final class FaultInjector {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Until a gateway has noticed that a node is dead, it may answer 40003 instead of 57P03. */
  private static final Duration DETECTION_DELAY = Duration.ofSeconds(1);

  private static final int MIN_NODES_FOR_FAILOVER = 3;
  private static final int SHORT_PAUSE_COUNT = 12;
  private static final int CLOCK_JUMP_COUNT = 3;
  private static final int MAX_CLOCK_OFFSET_SECONDS = 1800;
  private static final int COMMIT_POINT_PROBE_COUNT = 30;
  private static final int MAX_WIDE_WRITE_ATTEMPTS = 20;

  private final FaultTarget target;
  private final int nodeCount;
  private final Random random;
  private final FragmentWorkload probes;
  private final ClientSession session;
  private final Findings findings;
  private final Consumer<String> log;
  private final AtomicBoolean isLoadSuspended;

  /** Nodes whose damage may be latent. Losing a neighbour's disk too would lose both copies. */
  private final Set<Integer> damagedNodeIds = new HashSet<>();

  FaultInjector(
      FaultTarget target,
      int nodeCount,
      long seed,
      FragmentWorkload probes,
      ClientSession session,
      Findings findings,
      Consumer<String> log,
      AtomicBoolean isLoadSuspended) {
    this.target = target;
    this.nodeCount = nodeCount;
    this.random = new Random(seed);
    this.probes = probes;
    this.session = session;
    this.findings = findings;
    this.log = log;
    this.isLoadSuspended = isLoadSuspended;
  }

  /** Runs the schedule, and stops early if the cluster does not recover. */
  void injectFaults(List<FaultKind> kinds, int roundCount)
      throws IOException, InterruptedException {
    for (int round = 0; round < roundCount; round++) {
      List<FaultKind> order = new ArrayList<>(kinds);
      Collections.shuffle(order, random);
      for (FaultKind kind : order) {
        sleepBetween(1000, 2500);
        log.accept("fault " + kind);
        if (!injectFault(kind) || !awaitRecovery()) {
          return;
        }
      }
    }
  }

  private boolean injectFault(FaultKind kind) throws IOException, InterruptedException {
    int nodeId = random.nextInt(nodeCount);
    int[] allNodeIds = IntStream.range(0, nodeCount).toArray();
    switch (kind) {
      case KILL -> {
        killNodes(nodeId);
        checkServing(Set.of(nodeId));
        launchNodes(nodeId);
      }
      case PAUSE -> pauseNodes(List.of(nodeId));
      case TWO_ADJACENT_PAUSED -> pauseNodes(List.of(nodeId, addInRing(nodeId, 1)));
      case SHORT_PAUSES -> pauseRandomNodes();
      case SLOW -> {
        SlowNodes slowNodes = new SlowNodes(target, nodeCount, random.nextLong());
        slowNodes.startSlowdown();
        try {
          sleepBetween(3000, 6000);
          checkServing(Set.of());
        } finally {
          slowNodes.stopSlowdown();
        }
      }
      case OLD_DISK -> {
        return restoreOldDisk(chooseDiskVictim());
      }
      case EMPTY_DISK -> {
        int victimId = chooseDiskVictim();
        killNodes(victimId);
        eraseDisk(victimId);
        sleepBetween(0, 1500);
        launchNodes(victimId);
      }
      case DAMAGED_DISK -> {
        int victimId = chooseDiskVictim();
        killNodes(victimId);
        damagedNodeIds.add(victimId);
        log.accept(
            "damage node %d: %s"
                .formatted(victimId, target.damageDisk(victimId, new Random(random.nextLong()))));
        launchNodes(victimId);
      }
      case KILL_ALL, KILL_ALL_DISK_LOSS -> {
        killNodes(allNodeIds);
        if (kind == FaultKind.KILL_ALL_DISK_LOSS) {
          eraseDisk(chooseDiskVictim());
        }
        launchNodes(allNodeIds);
      }
      case KILL_IN_RECOVERY -> {
        killNodes(nodeId);
        sleepBetween(1000, 3000);
        launchNodes(nodeId);
        sleepBetween(500, 3000);
        int secondId = addInRing(nodeId, random.nextInt(3) - 1);
        killNodes(secondId);
        sleepBetween(0, 1500);
        launchNodes(secondId);
      }
      case TWO_APART -> {
        killNodes(nodeId, addInRing(nodeId, 2));
        checkServing(Set.of(nodeId, addInRing(nodeId, 2)));
        launchNodes(nodeId, addInRing(nodeId, 2));
      }
      case TWO_ADJACENT -> {
        killNodes(nodeId, addInRing(nodeId, 1));
        checkServing(Set.of(nodeId, addInRing(nodeId, 1)));
        launchNodes(nodeId, addInRing(nodeId, 1));
      }
      case KILL_THEN_DISK_LOSS -> {
        int victimId = chooseDiskVictim();
        int firstId = addInRing(victimId, -1);
        killNodes(firstId);
        checkServing(Set.of(firstId));
        killNodes(victimId);
        eraseDisk(victimId);
        sleepBetween(0, 1500);
        launchNodes(firstId, victimId);
      }
      case STOP -> {
        requestStops(nodeId);
        awaitExits(nodeId);
        checkServing(Set.of(nodeId));
        launchNodes(nodeId);
      }
      case STOP_ALL -> {
        requestStops(allNodeIds);
        awaitExits(allNodeIds);
        launchNodes(allNodeIds);
      }
      case KILL_IN_STOP -> {
        int killedId = addInRing(nodeId, random.nextInt(3) - 1);
        requestStops(nodeId);
        sleepBetween(0, 200);
        log.accept("kill node " + killedId);
        target.killNodes(killedId);
        awaitExits(nodeId);
        launchNodes(IntStream.of(nodeId, killedId).distinct().toArray());
      }
      case BOTH_LOGS_DAMAGED -> damageBothCopies(false);
      case DAMAGED_LOG_DISK_LOSS -> damageBothCopies(true);
      case CLOCK_JUMPS -> {
        return jumpClock(nodeId);
      }
      case TWO_ADJACENT_IN_UPDATE -> pauseDeciderInCommit(WideWrite.REPLICATED_UPDATE);
      case TWO_ADJACENT_IN_LOAD -> pauseDeciderInCommit(WideWrite.BULK_LOAD);
      case TWO_ADJACENT_IN_DDL -> pauseDeciderInCommit(WideWrite.DDL);
    }
    return true;
  }

  private void damageBothCopies(boolean losesDisk) throws IOException, InterruptedException {
    // Latent damage on these nodes could leave some data with no intact copy.
    int intactCount = losesDisk ? 3 : 2;
    int[] candidates =
        IntStream.range(0, nodeCount)
            .filter(
                id ->
                    IntStream.range(0, intactCount)
                        .noneMatch(offset -> damagedNodeIds.contains(addInRing(id, offset))))
            .toArray();
    if (candidates.length == 0) {
      log.accept(
          "omitted: no %d consecutive nodes are free of earlier damage".formatted(intactCount));
      return;
    }
    int fragment = candidates[random.nextInt(candidates.length)];
    int backupId = addInRing(fragment, 1);
    Probe first = probes.commitProbe(session, fragment, fragment, findings);
    Probe second = probes.commitProbe(session, fragment, fragment, findings);
    if (first == null || second == null) {
      return;
    }
    killNodes(fragment, backupId);
    damageLogRecord(fragment, first);
    if (losesDisk) {
      target.saveDisk(backupId);
      eraseDisk(backupId);
      launchNodes(fragment, backupId);
      checkStoredOrRefused(second);
      restartOnSavedDisk(backupId);
    } else {
      damageLogRecord(backupId, second);
      launchNodes(fragment, backupId);
    }
  }

  private void damageLogRecord(int nodeId, Probe probe) throws IOException {
    boolean isFound = target.damageLogRecord(nodeId, probe.fragment(), probe.getMarker());
    log.accept(
        "damage the log record of %s on node %d: isFound=%b".formatted(probe, nodeId, isFound));
  }

  /** Waits until the fragment answers with the probe's row, or names its possible loss. */
  private void checkStoredOrRefused(Probe probe) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    Operation<Probe, Boolean> read = probes.readProbe(session, probe);
    while (!read.isCommitted() && !read.attempt().message().contains("may be missing")) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        findings.addViolation(Property.REFUSAL, "the refusal does not name the damage: " + read);
        return;
      }
      Thread.sleep(POLL_INTERVAL);
      read = probes.readProbe(session, probe);
    }
    log.accept(read.toString());
    if (read.isCommitted() && !read.getResponse()) {
      findings.addViolation(Property.DURABILITY, "a damaged log is served: " + read);
    }
  }

  private boolean jumpClock(int nodeId) throws IOException, InterruptedException {
    killNodes(nodeId);
    setRandomClockOffset(nodeId, random.nextBoolean());
    target.launchNodeWithClockOffset(nodeId);
    if (!awaitRecovery()) {
      return false;
    }
    for (int remainingCount = CLOCK_JUMP_COUNT; remainingCount > 0; remainingCount--) {
      setRandomClockOffset(nodeId, remainingCount % 2 == 1);
      sleepBetween(1000, 1500);
    }
    // The load carries timestamps between all nodes, which hides the difference of their clocks.
    isLoadSuspended.set(true);
    sleepBetween(1000, 1500);
    for (int count = 0; count < COMMIT_POINT_PROBE_COUNT; count++) {
      probes.checkCommitPoint(
          session, nodeId, addInRing(nodeId, random.nextInt(1, nodeCount)), findings);
    }
    isLoadSuspended.set(false);
    target.setClockOffset(nodeId, Duration.ZERO);
    return true;
  }

  private void setRandomClockOffset(int nodeId, boolean isAhead) throws IOException {
    int seconds = random.nextInt(1, MAX_CLOCK_OFFSET_SECONDS) * (isAhead ? 1 : -1);
    log.accept("offset the clock of node %d by %d s".formatted(nodeId, seconds));
    target.setClockOffset(nodeId, Duration.ofSeconds(seconds));
  }

  /**
   * The last fragment decides a commit on all fragments. Its backup is the gateway, and is paused
   * once the other fragments have had time to prepare.
   */
  private void pauseDeciderInCommit(WideWrite write) throws IOException, InterruptedException {
    int deciderId = nodeCount - 1;
    ClientSession writer = session.getNestedSession();
    CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    CountDownLatch deciderPaused = new CountDownLatch(1);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      var _ =
          thread.submit(
              () -> {
                try {
                  for (int count = 0;
                      count < MAX_WIDE_WRITE_ATTEMPTS && !readiness.isDone();
                      count++) {
                    writer.selectNode(0);
                    probes.commitWideWrite(
                        writer,
                        write,
                        _ -> {
                          readiness.complete(true);
                          deciderPaused.await();
                          return true;
                        });
                  }
                  return true;
                } finally {
                  readiness.complete(false);
                }
              });
      try {
        if (!readiness.join()) {
          findings.addViolation(
              Property.AVAILABILITY,
              "%s failed %d times on a healthy cluster".formatted(write, MAX_WIDE_WRITE_ATTEMPTS));
        }
        target.pauseNode(deciderId);
      } finally {
        deciderPaused.countDown();
      }
      sleepBetween(10, 50);
      pauseNodes(List.of(0, deciderId));
    }
  }

  private void pauseNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    log.accept("pause nodes " + nodeIds);
    for (int nodeId : nodeIds) {
      target.pauseNode(nodeId);
    }
    checkServing(Set.copyOf(nodeIds));
    log.accept("resume nodes " + nodeIds);
    for (int nodeId : nodeIds) {
      target.resumeNode(nodeId);
    }
  }

  private void pauseRandomNodes() throws IOException, InterruptedException {
    for (int count = 0; count < SHORT_PAUSE_COUNT; count++) {
      int nodeId = random.nextInt(nodeCount);
      int pauseMillis = 20 << random.nextInt(5);
      log.accept("pause node %d for %d ms".formatted(nodeId, pauseMillis));
      target.pauseNode(nodeId);
      Thread.sleep(pauseMillis);
      target.resumeNode(nodeId);
      sleepBetween(0, 400);
    }
  }

  private boolean restoreOldDisk(int nodeId) throws IOException, InterruptedException {
    killNodes(nodeId);
    log.accept("copy the disk of node " + nodeId);
    target.saveDisk(nodeId);
    launchNodes(nodeId);
    if (!awaitRecovery()) {
      return false;
    }
    sleepBetween(1000, 2500);
    restartOnSavedDisk(nodeId);
    return true;
  }

  private void restartOnSavedDisk(int nodeId) throws IOException, InterruptedException {
    killNodes(nodeId);
    log.accept("restore the old disk of node " + nodeId);
    target.restoreDisk(nodeId);
    launchNodes(nodeId);
  }

  /** Probes every fragment through every live node, and lets the load run on for a while. */
  private void checkServing(Set<Integer> downIds) throws InterruptedException {
    if (nodeCount >= MIN_NODES_FOR_FAILOVER) {
      probeFragments(downIds);
    }
    sleepBetween(1000, 3000);
  }

  private boolean probeFragments(Set<Integer> downIds) throws InterruptedException {
    List<Integer> gateways =
        IntStream.range(0, nodeCount).filter(id -> !downIds.contains(id)).boxed().toList();
    List<Integer> lostFragments =
        downIds.stream().filter(id -> downIds.contains(addInRing(id, 1))).toList();
    if (!lostFragments.isEmpty()) {
      Thread.sleep(DETECTION_DELAY);
    }
    for (int gateway : gateways) {
      for (int fragment : lostFragments) {
        probes.checkRefused(session, gateway, fragment, findings);
      }
    }
    for (int gateway : gateways) {
      for (int fragment = 0; fragment < nodeCount; fragment++) {
        if (!lostFragments.contains(fragment)
            && !probes.checkWrite(session, gateway, fragment, findings)) {
          return false;
        }
      }
      if (lostFragments.isEmpty() && !probes.checkScan(session, gateway, findings)) {
        return false;
      }
    }
    return true;
  }

  private boolean awaitRecovery() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (!target.isInSync()) {
      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        if (!target.isRunning(nodeId)) {
          return reportFailedRecovery("node %d exited by itself".formatted(nodeId));
        }
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        return reportFailedRecovery(
            "the cluster is not in sync after %d s".formatted(RECOVERY_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    log.accept("in sync");
    return probeFragments(Set.of());
  }

  private boolean reportFailedRecovery(String description) {
    log.accept(description);
    findings.addViolation(Property.RECOVERY, description);
    return false;
  }

  /** Returns a node whose disk may be lost. The last damaged node always qualifies. */
  private int chooseDiskVictim() {
    int[] candidates =
        IntStream.range(0, nodeCount)
            .filter(
                id ->
                    !damagedNodeIds.contains(addInRing(id, 1))
                        && !damagedNodeIds.contains(addInRing(id, -1)))
            .toArray();
    return candidates[random.nextInt(candidates.length)];
  }

  private void checkRunning(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      if (!target.isRunning(nodeId)) {
        reportFailedRecovery("node %d exited by itself".formatted(nodeId));
      }
    }
  }

  private void requestStops(int... nodeIds) throws IOException {
    checkRunning(nodeIds);
    log.accept("stop nodes " + Arrays.toString(nodeIds));
    for (int nodeId : nodeIds) {
      target.requestStop(nodeId);
    }
  }

  private void awaitExits(int... nodeIds) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    for (int nodeId : nodeIds) {
      while (target.isRunning(nodeId) && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(POLL_INTERVAL);
      }
      if (target.isRunning(nodeId)) {
        reportFailedRecovery(
            "node %d has not stopped after %d s".formatted(nodeId, RECOVERY_TIMEOUT.toSeconds()));
        target.killNodes(nodeId);
      }
    }
    log.accept("nodes have exited");
    session.closeConnections();
  }

  private void killNodes(int... nodeIds) throws IOException, InterruptedException {
    checkRunning(nodeIds);
    log.accept("kill nodes " + Arrays.toString(nodeIds));
    target.killNodes(nodeIds);
    // An idle connection to a dead process would fail the next probe.
    session.closeConnections();
  }

  private void launchNodes(int... nodeIds) throws IOException {
    log.accept("start nodes " + Arrays.toString(nodeIds));
    for (int nodeId : nodeIds) {
      target.launchNode(nodeId);
    }
  }

  private void eraseDisk(int nodeId) throws IOException {
    log.accept("erase the disk of node " + nodeId);
    target.eraseDisk(nodeId);
    damagedNodeIds.remove(nodeId);
  }

  private int addInRing(int nodeId, int offset) {
    return Math.floorMod(nodeId + offset, nodeCount);
  }

  private void sleepBetween(int minMillis, int maxMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(minMillis, maxMillis));
  }
}
