package io.lepanto.transaction.replica;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.Messages.Outcome;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the commits that a fragment decides, for as long as anyone may ask. No timeout is
 * involved: an outcome is forgotten once the gateway's watermark has passed it and every prepared
 * participant has applied it. A commit below the watermark is refused, so whoever still asks about
 * a forgotten one can be told that it aborted.
 *
 * <pre>
 * table    = gateway* decision*
 * gateway  = incarnation:i64 watermark:varint (commitSequence:varint timestamp:i64 response?)*
 * decision = transactionId commitTimestamp:varint fragmentId:varint*
 * </pre>
 */
final class OutcomeTable {
  /** A commit that some of {@code fragmentIds} may not have applied yet. */
  record Decision(TransactionId transactionId, long commitTimestamp, List<Integer> fragmentIds) {}

  private static final class GatewayOutcomes {
    long watermark;
    final TreeMap<Long, Outcome> outcomes = new TreeMap<>();
  }

  private final Map<Long, GatewayOutcomes> gateways = new LinkedHashMap<>();
  private final Map<TransactionId, Decision> decisions = new LinkedHashMap<>();

  /** Returns the outcome of a commit, or null if it may still go either way. */
  @Nullable Outcome findOutcome(CommitId commitId) {
    GatewayOutcomes gateway = gateways.get(commitId.transactionId().incarnation());
    if (gateway == null) {
      return null;
    }
    if (commitId.commitSequence() >= gateway.watermark) {
      return gateway.outcomes.get(commitId.commitSequence());
    }
    Decision decision = decisions.get(commitId.transactionId());
    return decision == null ? Outcome.ABORTED : new Outcome(decision.commitTimestamp(), null);
  }

  /** Records the outcome of a commit for which {@link #findOutcome} returns null. */
  void addOutcome(CommitId commitId, Outcome outcome) {
    getGateway(commitId.transactionId().incarnation())
        .outcomes
        .put(commitId.commitSequence(), outcome);
  }

  void advanceWatermark(long incarnation, long watermark) {
    GatewayOutcomes gateway = getGateway(incarnation);
    gateway.watermark = Math.max(gateway.watermark, watermark);
    while (!gateway.outcomes.isEmpty() && gateway.outcomes.firstKey() < watermark) {
      gateway.outcomes.pollFirstEntry();
    }
  }

  void addDecision(Decision decision) {
    decisions.put(decision.transactionId(), decision);
  }

  void removeDecision(TransactionId id) {
    decisions.remove(id);
  }

  @Nullable Decision findDecision(TransactionId id) {
    return decisions.get(id);
  }

  Collection<Decision> getDecisions() {
    return decisions.values();
  }

  void write(BinaryWriter writer) {
    writer.writeVarInt(gateways.size());
    gateways.forEach(
        (incarnation, gateway) -> {
          writer.writeLong(incarnation);
          writer.writeVarLong(gateway.watermark);
          writer.writeVarInt(gateway.outcomes.size());
          gateway.outcomes.forEach(
              (commitSequence, outcome) -> {
                writer.writeVarLong(commitSequence);
                writer.writeLong(outcome.commitTimestamp());
                DurableFields.writeOptionalBytes(writer, outcome.response());
              });
        });
    writer.writeVarInt(decisions.size());
    for (Decision decision : decisions.values()) {
      DurableFields.writeTransactionId(writer, decision.transactionId());
      writer.writeVarLong(decision.commitTimestamp());
      DurableFields.writeList(writer, decision.fragmentIds(), BinaryWriter::writeVarInt);
    }
  }

  /** Fills this empty table. */
  void read(BinaryReader reader) {
    for (int gatewayCount = reader.readVarInt(); gatewayCount > 0; gatewayCount--) {
      GatewayOutcomes gateway = getGateway(reader.readLong());
      gateway.watermark = reader.readVarLong();
      for (int outcomeCount = reader.readVarInt(); outcomeCount > 0; outcomeCount--) {
        gateway.outcomes.put(
            reader.readVarLong(),
            new Outcome(reader.readLong(), DurableFields.readOptionalBytes(reader)));
      }
    }
    for (int decisionCount = reader.readVarInt(); decisionCount > 0; decisionCount--) {
      addDecision(
          new Decision(
              DurableFields.readTransactionId(reader),
              reader.readVarLong(),
              DurableFields.readList(reader, BinaryReader::readVarInt)));
    }
  }

  private GatewayOutcomes getGateway(long incarnation) {
    return gateways.computeIfAbsent(incarnation, _ -> new GatewayOutcomes());
  }
}
