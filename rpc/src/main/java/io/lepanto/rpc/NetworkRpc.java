package io.lepanto.rpc;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Network;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Rpc} over a node's {@link Network}. An envelope is a kind byte, the hash of the type's
 * name (4 bytes), a request id (8 bytes), and the encoded value. A flag in the kind byte says that
 * a second envelope follows as an attachment, and then the length of the first (4 bytes).
 */
public final class NetworkRpc implements Rpc {
  private static final Logger LOGGER = LoggerFactory.getLogger(NetworkRpc.class);
  private static final Kind[] KINDS = Kind.values();

  private static final int ATTACHMENT_FLAG = 0x40;

  /** Keeps an envelope with its attachment far below the size limit. */
  private static final int MAX_CARRIER_BYTES = 1 << 20;

  private enum Kind {
    MESSAGE,
    REQUEST,
    RESPONSE,
    FAILURE,
    /** The responses to the requests up to this one may have been lost. It has no value. */
    RESPONSES_LOST
  }

  @FunctionalInterface
  private interface Receiver {
    void receiveEnvelope(int sourceNodeId, long requestId, BinaryReader body);
  }

  private record Registration(String name, Receiver receiver) {}

  private record AttachmentSource<M>(MessageType<M> type, IntFunction<@Nullable M> messages) {
    void attachMessage(int destinationNodeId, BinaryWriter carrier) {
      M message = messages.apply(destinationNodeId);
      if (message != null) {
        int carrierBytes = carrier.getSize();
        writeEnvelope(carrier, Kind.MESSAGE, type.name(), 0, type.messageClass(), message);
        carrier.writeInt(carrierBytes);
        carrier.getBuffer()[0] |= ATTACHMENT_FLAG;
      }
    }
  }

  private final NodeEnvironment environment;
  private final PendingRequests pendingRequests;
  private final Map<Integer, Registration> registrations = new ConcurrentHashMap<>();
  private final Map<String, RequestHandler<?, ?>> requestHandlersByName = new ConcurrentHashMap<>();
  private final List<ConnectionListener> connectionListeners = new CopyOnWriteArrayList<>();

  /** Reused for every envelope that the event loop encodes. */
  private final BinaryWriter eventLoopWriter = new BinaryWriter();

  /** By source and traffic class, each of which has one delivering thread. */
  private final long[][] lastRequestIds;

  /** The values of {@link #lastRequestIds} that were last sent as {@code RESPONSES_LOST}. */
  private final long[][] reportedRequestIds;

  private volatile @Nullable AttachmentSource<?> attachmentSource;
  private volatile IntConsumer commitTrafficListener = _ -> {};

  public NetworkRpc(NodeEnvironment environment) {
    this.environment = environment;
    pendingRequests = new PendingRequests(environment);
    reportedRequestIds = new long[environment.nodeCount()][TrafficClass.values().length];
    lastRequestIds = new long[environment.nodeCount()][TrafficClass.values().length];
  }

  /** Starts the network. Handlers registered later may miss messages. */
  public void start() {
    environment.network().start(new NetworkListener());
  }

  @Override
  public <M> void registerMessageHandler(MessageType<M> type, MessageHandler<M> handler) {
    var codec = RecordCodec.of(type.messageClass());
    registerReceiver(
        type.name(),
        (sourceNodeId, _, body) -> handler.handleMessage(sourceNodeId, codec.read(body)));
  }

  @Override
  public <Q, R> void registerRequestHandler(RequestType<Q, R> type, RequestHandler<Q, R> handler) {
    var codec = RecordCodec.of(type.requestClass());
    requestHandlersByName.putIfAbsent(type.name(), handler);
    registerReceiver(
        type.name(),
        (sourceNodeId, requestId, body) -> {
          CompletableFuture<R> response;
          try {
            response = handler.handleRequest(sourceNodeId, codec.read(body));
          } catch (RuntimeException | StackOverflowError failure) {
            response = CompletableFuture.failedFuture(failure);
          }
          sendResponse(sourceNodeId, type, requestId, response);
        });
  }

  @Override
  public void addConnectionListener(ConnectionListener listener) {
    connectionListeners.add(listener);
  }

  @Override
  public <M> void setAttachmentSource(MessageType<M> type, IntFunction<@Nullable M> source) {
    attachmentSource = new AttachmentSource<>(type, source);
  }

  @Override
  public void setCommitTrafficListener(IntConsumer listener) {
    commitTrafficListener = listener;
  }

  @Override
  public <M> void sendMessage(int destinationNodeId, MessageType<M> type, M message) {
    sendEnvelope(
        destinationNodeId,
        type.trafficClass(),
        encodeEnvelope(Kind.MESSAGE, type.name(), 0, type.messageClass(), message));
  }

  @Override
  public <Q, R> CompletableFuture<R> sendRequest(
      int destinationNodeId, RequestType<Q, R> type, Q request, Duration timeout) {
    long requestId = pendingRequests.createRequestId();
    BinaryWriter envelope;
    try {
      envelope = encodeEnvelope(Kind.REQUEST, type.name(), requestId, type.requestClass(), request);
    } catch (DatabaseException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<R> response =
        pendingRequests.addRequest(requestId, destinationNodeId, type, timeout);
    sendEnvelope(destinationNodeId, type.trafficClass(), envelope);
    return response;
  }

  @Override
  @SuppressWarnings("unchecked") // A name belongs to one request type.
  public <Q, R> CompletableFuture<R> sendImmutableRequest(
      int destinationNodeId, RequestType<Q, R> type, Q request, Duration timeout) {
    RequestHandler<Q, R> handler =
        destinationNodeId == environment.nodeId()
            ? (RequestHandler<Q, R>) requestHandlersByName.get(type.name())
            : null;
    if (handler == null) {
      return sendRequest(destinationNodeId, type, request, timeout);
    }
    long requestId = pendingRequests.createRequestId();
    CompletableFuture<R> response =
        pendingRequests.addRequest(requestId, destinationNodeId, type, timeout);
    environment
        .eventLoop()
        .execute(() -> serveLocalRequest(type, handler, request, requestId, response));
    return response;
  }

  /** Completes {@code response} in a task of its own, as a message would. */
  private <Q, R> void serveLocalRequest(
      RequestType<Q, R> type,
      RequestHandler<Q, R> handler,
      Q request,
      long requestId,
      CompletableFuture<R> response) {
    CompletableFuture<R> result;
    try {
      result = handler.handleRequest(environment.nodeId(), request);
    } catch (RuntimeException | StackOverflowError failure) {
      result = CompletableFuture.failedFuture(failure);
    }
    result.whenComplete(
        (value, failure) ->
            environment
                .eventLoop()
                .execute(
                    () -> {
                      pendingRequests.removeRequest(requestId);
                      if (failure == null) {
                        response.complete(value);
                      } else {
                        response.completeExceptionally(
                            new DatabaseException(reportFailure(type.name(), failure)));
                      }
                    }));
  }

  private void registerReceiver(String name, Receiver receiver) {
    Registration previous =
        registrations.putIfAbsent(name.hashCode(), new Registration(name, receiver));
    if (previous != null) {
      throw new IllegalStateException(
          "type id is taken: name=%s, registeredName=%s".formatted(name, previous.name()));
    }
  }

  private <R> void sendResponse(
      int destinationNodeId, RequestType<?, R> type, long requestId, CompletableFuture<R> future) {
    future.whenComplete(
        (response, failure) -> {
          BinaryWriter envelope;
          try {
            envelope =
                failure == null
                    ? encodeEnvelope(
                        Kind.RESPONSE, type.name(), requestId, type.responseClass(), response)
                    : encodeFailure(type.name(), requestId, failure);
          } catch (RuntimeException | StackOverflowError encodingFailure) {
            envelope = encodeFailure(type.name(), requestId, encodingFailure);
          }
          sendEnvelope(destinationNodeId, type.trafficClass(), envelope);
        });
  }

  private void sendEnvelope(
      int destinationNodeId, TrafficClass trafficClass, BinaryWriter envelope) {
    AttachmentSource<?> source = attachmentSource;
    if (source != null
        && source.type().trafficClass() == trafficClass
        && destinationNodeId != environment.nodeId()
        && envelope.getSize() <= MAX_CARRIER_BYTES
        && environment.eventLoop().isInEventLoop()) {
      source.attachMessage(destinationNodeId, envelope);
    }
    environment
        .network()
        .sendBorrowedMessage(
            destinationNodeId, trafficClass, envelope.getBuffer(), envelope.getSize());
  }

  private BinaryWriter encodeFailure(String name, long requestId, Throwable failure) {
    return encodeEnvelope(
        Kind.FAILURE, name, requestId, ErrorReport.class, reportFailure(name, failure));
  }

  private static ErrorReport reportFailure(String name, Throwable failure) {
    DatabaseException error = DatabaseException.fromThrowable(failure);
    if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("Request handler failed: type={}", name, error);
    }
    return error.getReport();
  }

  /** The result is valid until the calling thread encodes another envelope. */
  private <T> BinaryWriter encodeEnvelope(
      Kind kind, String name, long requestId, Class<T> valueClass, T value) {
    BinaryWriter writer =
        environment.eventLoop().isInEventLoop() ? eventLoopWriter : new BinaryWriter();
    writer.clear();
    writeEnvelope(writer, kind, name, requestId, valueClass, value);
    if (writer.getSize() > Network.MAX_MESSAGE_BYTES) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message between nodes is too large: type=%s, bytes=%d, limitBytes=%d"
              .formatted(name, writer.getSize(), Network.MAX_MESSAGE_BYTES));
    }
    return writer;
  }

  private static <T> void writeEnvelope(
      BinaryWriter writer, Kind kind, String name, long requestId, Class<T> valueClass, T value) {
    writeHeader(writer, kind, name, requestId);
    RecordCodec.of(valueClass).write(writer, value);
  }

  private static void writeHeader(BinaryWriter writer, Kind kind, String name, long requestId) {
    writer.writeByte(kind.ordinal());
    writer.writeInt(name.hashCode());
    writer.writeLong(requestId);
  }

  private final class NetworkListener implements Network.Listener {
    @Override
    public void onMessage(int sourceNodeId, TrafficClass trafficClass, byte[] message) {
      onBorrowedMessage(sourceNodeId, trafficClass, message, message.length);
    }

    /** Decoding copies every value, so nothing refers to {@code buffer} afterwards. */
    @Override
    public void onBorrowedMessage(
        int sourceNodeId, TrafficClass trafficClass, byte[] buffer, int length) {
      try {
        if (trafficClass == TrafficClass.COMMIT) {
          commitTrafficListener.accept(sourceNodeId);
        }
        int carrierBytes = length;
        if ((buffer[0] & ATTACHMENT_FLAG) != 0) {
          int endOffset = length - Integer.BYTES;
          carrierBytes = new BinaryReader(buffer, endOffset, Integer.BYTES).readInt();
          dispatchEnvelope(
              sourceNodeId,
              trafficClass,
              new BinaryReader(buffer, carrierBytes, endOffset - carrierBytes));
        }
        dispatchEnvelope(sourceNodeId, trafficClass, new BinaryReader(buffer, 0, carrierBytes));
      } catch (RuntimeException | StackOverflowError failure) {
        // A defect in a protocol leaves unknown state. Any other message counts as lost, which
        // fails
        // whatever waits for it.
        if (trafficClass.isUrgent()) {
          environment.fatalErrorHandler().accept(failure);
        } else {
          LOGGER.error("Message handler failed: sourceNodeId={}", sourceNodeId, failure);
          onConnectionLost(sourceNodeId, trafficClass);
        }
      }
    }

    @Override
    public void onConnectionLost(int peerNodeId, TrafficClass trafficClass) {
      connectionListeners.forEach(listener -> listener.onConnectionLost(peerNodeId, trafficClass));
      pendingRequests.failRequests(peerNodeId, trafficClass);
      reportLostResponses(peerNodeId, trafficClass);
    }

    /**
     * Only the sender is sure to learn of a failed connection. A peer that has restarted never had
     * it, and would wait for its responses, with locks held, until they time out.
     */
    private void reportLostResponses(int peerNodeId, TrafficClass trafficClass) {
      long requestId = lastRequestIds[peerNodeId][trafficClass.ordinal()];
      if (reportedRequestIds[peerNodeId][trafficClass.ordinal()] != requestId) {
        reportedRequestIds[peerNodeId][trafficClass.ordinal()] = requestId;
        BinaryWriter envelope = new BinaryWriter();
        writeHeader(envelope, Kind.RESPONSES_LOST, "", requestId);
        sendEnvelope(peerNodeId, trafficClass, envelope);
      }
    }

    private void dispatchEnvelope(int sourceNodeId, TrafficClass trafficClass, BinaryReader body) {
      Kind kind = KINDS[body.readByte() & ~ATTACHMENT_FLAG];
      int typeId = body.readInt();
      long requestId = body.readLong();
      if (kind == Kind.RESPONSE || kind == Kind.FAILURE) {
        pendingRequests.completeRequest(requestId, kind == Kind.FAILURE, body);
        return;
      }
      if (kind == Kind.RESPONSES_LOST) {
        pendingRequests.failRequestsUpTo(sourceNodeId, trafficClass, requestId);
        return;
      }
      if (kind == Kind.REQUEST) {
        long[] requestIds = lastRequestIds[sourceNodeId];
        if (requestIds[trafficClass.ordinal()] == requestId) {
          return;
        }
        requestIds[trafficClass.ordinal()] = requestId;
      }
      Registration registration = registrations.get(typeId);
      if (registration != null) {
        registration.receiver().receiveEnvelope(sourceNodeId, requestId, body);
      } else if (kind == Kind.REQUEST) {
        DatabaseException error =
            new DatabaseException(
                SqlState.CANNOT_CONNECT_NOW,
                "node %d is starting up: typeId=%d".formatted(environment.nodeId(), typeId));
        sendEnvelope(sourceNodeId, trafficClass, encodeFailure("", requestId, error));
      }
    }
  }
}
