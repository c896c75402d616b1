package io.lepanto.transaction.protocol;

import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Network;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.protocol.HybridLogicalClock.Reading;
import io.lepanto.transaction.protocol.Messages.FragmentRequest;
import io.lepanto.transaction.protocol.Messages.TimestampReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries a batch of requests to a relay, which sends each to its fragment's primary once and
 * returns the answers together. It keeps nothing durable and decides nothing, so to the protocol it
 * is part of the network: it can delay, reorder or lose a request, but never repeats one. Confined
 * to the event loop. See journal/fan-out.md.
 */
final class RequestRelay {
  /** Sharing a message saves little on a larger request or answer. */
  private static final int MAX_BATCHED_BYTES = 16 << 10;

  private static final List<RequestType<? extends FragmentRequest, ?>> RELAYED_TYPES =
      List.of(
          Messages.EXECUTE,
          Messages.CONFIRM_LOCKS,
          Messages.CHECK_SCANS,
          Messages.COMMIT_PREPARED,
          Messages.ABORT,
          Messages.GET_TIMESTAMP,
          Messages.CLOSE_TIMESTAMP);

  private static final RequestType<Batch, Answers> RELAY =
      new RequestType<>("transaction.relay", Batch.class, Answers.class, TrafficClass.COMMIT);

  /** A failure, on which the sender should act at once, or a large answer. */
  private static final MessageType<Answers> EARLY_ANSWER =
      new MessageType<>("transaction.relay.answer", Answers.class, TrafficClass.COMMIT);

  /** An encoded request, whose type is {@code RELAYED_TYPES[typeIndex]}. */
  record Request(int typeIndex, byte[] body) {}

  record Batch(long batchId, long timeoutMillis, List<Request> requests) {}

  /** {@code body} is empty if there is an {@code error}. */
  record Answer(int requestIndex, byte[] body, @Nullable ErrorReport error) {}

  /** The clock readings inside {@code answers} have aged, so the relay adds a current one. */
  record Answers(long batchId, long relayTimestamp, List<Answer> answers) {}

  /** Makes one attempt to deliver a request. */
  interface Forwarder {
    <Q extends FragmentRequest, R> CompletableFuture<R> forwardRequest(
        RequestType<Q, R> type, Q request, Duration timeout);
  }

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final Scheduler scheduler;
  private final HybridLogicalClock clock;
  private final Forwarder forwarder;
  private final Map<Long, List<CompletableFuture<byte[]>>> answersByBatchId = new HashMap<>();

  RequestRelay(
      NodeEnvironment environment, Rpc rpc, HybridLogicalClock clock, Forwarder forwarder) {
    this.environment = environment;
    this.rpc = rpc;
    this.clock = clock;
    this.forwarder = forwarder;
    scheduler = new Scheduler(environment);
  }

  void start() {
    // Deriving a codec takes milliseconds, and the first batch may hold locks that others await.
    List.of(Request.class, Batch.class, Answer.class, Answers.class).forEach(RecordCodec::of);
    rpc.registerRequestHandler(
        RELAY, (senderId, batch) -> new Forwarding(senderId, batch).forwardRequests());
    rpc.registerMessageHandler(EARLY_ANSWER, (_, answers) -> deliverAnswers(answers));
  }

  /** Returns null if {@code request} should travel by itself. */
  static <Q> @Nullable Request encodeRequest(RequestType<Q, ?> type, Q request) {
    int typeIndex = RELAYED_TYPES.indexOf(type);
    byte[] body = RecordCodec.of(type.requestClass()).encode(request);
    return typeIndex < 0 || body.length > MAX_BATCHED_BYTES ? null : new Request(typeIndex, body);
  }

  /** Returns the encoded answer to each of {@code requests}, or its failure. */
  List<CompletableFuture<byte[]>> sendBatch(
      int relayNodeId, List<Request> requests, Duration timeout) {
    // Random, so that an early answer to a previous run of this node matches no batch.
    long batchId = environment.random().nextLong();
    List<CompletableFuture<byte[]>> answers = new ArrayList<>();
    while (answers.size() < requests.size()) {
      answers.add(new CompletableFuture<>());
    }
    answersByBatchId.put(batchId, answers);
    scheduler.addCallbacks(
        rpc.sendRequest(
            relayNodeId, RELAY, new Batch(batchId, timeout.toMillis(), requests), timeout),
        last -> {
          deliverAnswers(last);
          endBatch(batchId, answers, createLossError(relayNodeId, "an earlier message was lost"));
        },
        error ->
            endBatch(
                batchId,
                answers,
                // Only a relay that has not started refuses a batch, and it forwards nothing.
                error.getSqlState() == SqlState.CANNOT_CONNECT_NOW
                    ? error
                    : createLossError(relayNodeId, error.getReport().message())));
    return answers;
  }

  private void deliverAnswers(Answers received) {
    clock.observeTimestamp(received.relayTimestamp());
    List<CompletableFuture<byte[]>> answers = answersByBatchId.get(received.batchId());
    if (answers == null) {
      return;
    }
    for (Answer answer : received.answers()) {
      ErrorReport error = answer.error();
      if (error == null) {
        answers.get(answer.requestIndex()).complete(answer.body());
      } else {
        answers.get(answer.requestIndex()).completeExceptionally(new DatabaseException(error));
      }
    }
  }

  /** Fails those of {@code answers} that have not arrived. */
  private void endBatch(
      long batchId, List<CompletableFuture<byte[]>> answers, DatabaseException error) {
    answersByBatchId.remove(batchId);
    for (CompletableFuture<byte[]> answer : answers) {
      answer.completeExceptionally(error);
    }
  }

  private static DatabaseException createLossError(int relayNodeId, String reason) {
    return new DatabaseException(
        SqlState.CONNECTION_FAILURE,
        "no answer through node %d: %s".formatted(relayNodeId, reason));
  }

  /** The relay's side of one batch. */
  private final class Forwarding {
    private final int senderId;
    private final Batch batch;
    private final List<Answer> heldAnswers = new ArrayList<>();
    private final CompletableFuture<Answers> response = new CompletableFuture<>();
    private int answerCount;

    Forwarding(int senderId, Batch batch) {
      this.senderId = senderId;
      this.batch = batch;
    }

    CompletableFuture<Answers> forwardRequests() {
      // The relay's own request is the first, and should not delay the others.
      for (int index = batch.requests().size() - 1; index >= 0; index--) {
        forwardRequest(index, RELAYED_TYPES.get(batch.requests().get(index).typeIndex()));
      }
      return response;
    }

    private <Q extends FragmentRequest, R> void forwardRequest(int index, RequestType<Q, R> type) {
      Q request = RecordCodec.of(type.requestClass()).decode(batch.requests().get(index).body());
      scheduler.addCallbacks(
          forwarder.forwardRequest(type, request, Duration.ofMillis(batch.timeoutMillis())),
          value -> {
            observeClock(value);
            addAnswer(new Answer(index, RecordCodec.of(type.responseClass()).encode(value), null));
          },
          error -> addAnswer(new Answer(index, new byte[0], error.getReport())));
    }

    private void observeClock(Object answer) {
      if (answer instanceof TimestampReport report) {
        clock.observeTimestamp(report.nodeClock().timestamp());
      } else if (answer instanceof Reading reading) {
        clock.observeTimestamp(reading.timestamp());
      }
    }

    private void addAnswer(Answer answer) {
      if (answer.error() != null || answer.body().length > MAX_BATCHED_BYTES) {
        rpc.sendMessage(senderId, EARLY_ANSWER, createAnswers(List.of(limitSize(answer))));
      } else {
        heldAnswers.add(answer);
      }
      if (++answerCount == batch.requests().size()) {
        response.complete(createAnswers(heldAnswers));
      }
    }

    /** An answer that has just fitted its own message may not fit inside another. */
    private static Answer limitSize(Answer answer) {
      int limitBytes = Network.MAX_MESSAGE_BYTES - MAX_BATCHED_BYTES;
      if (answer.body().length <= limitBytes) {
        return answer;
      }
      String message =
          "message between nodes is too large: bytes=%d, limitBytes=%d"
              .formatted(answer.body().length, limitBytes);
      return new Answer(
          answer.requestIndex(),
          new byte[0],
          new DatabaseException(SqlState.PROGRAM_LIMIT_EXCEEDED, message).getReport());
    }

    private Answers createAnswers(List<Answer> answers) {
      return new Answers(batch.batchId(), clock.getTimestamp(), answers);
    }
  }
}
