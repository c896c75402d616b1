package io.lepanto.catalog.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.catalog.audit.AuditFiles.Cursor;
import io.lepanto.catalog.audit.AuditFiles.Page;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.protocol.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the audit logs of all nodes, a page at a time. Thread-safe; methods block. */
public final class AuditReader {
  /** An event of a node, with its own outcome or that of its transaction, if that is known. */
  public record Event(
      int nodeId, AuditCategory category, AuditRecord record, @Nullable String outcome) {}

  record PageRequest(int nodeId, AuditCategory category, Cursor cursor) {}

  private static final RequestType<PageRequest, Page> READ_PAGE =
      new RequestType<>("audit.read", PageRequest.class, Page.class, TrafficClass.QUERY);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Rpc rpc;
  private final PlacementMap placementMap;
  private final int nodeCount;

  public AuditReader(NodeEnvironment environment, Rpc rpc, PlacementMap placementMap) {
    this.rpc = rpc;
    this.placementMap = placementMap;
    nodeCount = environment.nodeCount();
    rpc.registerRequestHandler(
        READ_PAGE,
        (_, request) ->
            CompletableFuture.supplyAsync(
                () ->
                    new AuditFiles(environment.disk(), request.nodeId(), request.category())
                        .readPage(request.cursor()),
                Thread::startVirtualThread));
  }

  /** Passes every event of the cluster to {@code consumer}, in no particular order. */
  public void readEvents(Consumer<Event> consumer) {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      for (AuditCategory category : AuditCategory.values()) {
        readLog(nodeId, category, consumer);
      }
    }
  }

  private void readLog(int nodeId, AuditCategory category, Consumer<Event> consumer) {
    Map<String, List<AuditRecord>> openTransactions = new LinkedHashMap<>();
    readRecords(
        nodeId,
        category,
        record -> {
          String transaction = record.transaction();
          if (transaction == null) {
            consumer.accept(new Event(nodeId, category, record, record.outcome()));
          } else if (record.outcome() == null) {
            openTransactions.computeIfAbsent(transaction, _ -> new ArrayList<>()).add(record);
          } else if (openTransactions.containsKey(transaction)) {
            openTransactions
                .remove(transaction)
                .forEach(
                    statement ->
                        consumer.accept(new Event(nodeId, category, statement, record.outcome())));
          }
        });
    openTransactions.values().stream()
        .flatMap(List::stream)
        .forEach(statement -> consumer.accept(new Event(nodeId, category, statement, null)));
  }

  /** Takes from the mirror whatever precedes the node's own first record, as after a new disk. */
  private void readRecords(int nodeId, AuditCategory category, Consumer<AuditRecord> consumer) {
    Copy own = new Copy(nodeId, nodeId, category);
    Copy mirror = new Copy((nodeId + 1) % nodeCount, nodeId, category);
    AuditRecord first = own.readRecord();
    for (AuditRecord record = mirror.readRecord();
        record != null && (first == null || record.time().isBefore(first.time()));
        record = mirror.readRecord()) {
      consumer.accept(record);
    }
    for (AuditRecord record = first; record != null; record = own.readRecord()) {
      consumer.accept(record);
    }
    if (own.isUnavailable) {
      consumer.accept(
          AuditRecord.createGap(
              Instant.now(),
              "the node is unavailable" + (mirror.isUnavailable ? ", and so is its mirror" : "")));
    }
  }

  /** One log, as the node {@code holderId} has it. */
  private final class Copy {
    private final int holderId;
    private PageRequest request;
    private Iterator<String> lines = Collections.emptyIterator();
    private Instant lastTime = Instant.EPOCH;
    private boolean isUnavailable;

    Copy(int holderId, int nodeId, AuditCategory category) {
      this.holderId = holderId;
      request = new PageRequest(nodeId, category, Cursor.START);
    }

    /** Returns null at the end, or once the copy is unavailable. */
    @Nullable AuditRecord readRecord() {
      if (!lines.hasNext()) {
        lines = new String(fetchLines(), UTF_8).lines().iterator();
      }
      if (!lines.hasNext()) {
        return null;
      }
      AuditRecord record = AuditRecord.parseLine(lines.next());
      if (record == null) {
        return AuditRecord.createGap(lastTime, "a line is torn or damaged");
      }
      lastTime = record.time();
      return record;
    }

    private byte[] fetchLines() {
      Page page =
          placementMap.getPlacement().isNodeLive(holderId)
              ? Futures.awaitResult(
                      rpc.sendRequest(holderId, READ_PAGE, request, TIMEOUT)
                          .handle((answer, _) -> Optional.ofNullable(answer)))
                  .orElse(null)
              : null;
      if (page == null) {
        isUnavailable = true;
        return new byte[0];
      }
      request = new PageRequest(request.nodeId(), request.category(), page.next());
      return page.lines();
    }
  }
}
