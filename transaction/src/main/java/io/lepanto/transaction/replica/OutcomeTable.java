package io.lepanto.transaction.replica;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Outcome;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the commits that a fragment decides, for as long as anyone may ask. No timeout is
 * involved: an outcome is forgotten once the gateway's watermark has passed it and every prepared
 * participant has applied it. A commit below the watermark is refused, so whoever still asks about
 * a forgotten one can be told that it aborted.
 *
 * <pre>
 * table    = gateway* decision* proposal*
 * gateway  = incarnation:i64 watermark:varint (commitSequence:varint timestamp:i64 response?)*
 * decision = transactionId commitTimestamp:varint fragmentId:varint*
 * proposal = commitId commitTimestamp:varint response? fragmentId:varint*
 * </pre>
 */
final class OutcomeTable {
  /** A commit that some of {@code fragmentIds} may not have applied yet. */
  record Decision(TransactionId transactionId, long commitTimestamp, List<Integer> fragmentIds) {}

  /** A commit whose outcome its decision register chooses, and that has not ended here yet. */
  record Proposal(
      CommitId commitId,
      long commitTimestamp,
      byte @Nullable [] response,
      List<Integer> fragmentIds) {
    TransactionId getId() {
      return commitId.transactionId();
    }

    Decision toDecision() {
      return new Decision(getId(), commitTimestamp, fragmentIds);
    }
  }

  private static final class GatewayOutcomes {
    long watermark;
    final TreeMap<Long, Outcome> outcomes = new TreeMap<>();
  }

  private final Map<Long, GatewayOutcomes> gateways = new LinkedHashMap<>();
  private final Map<TransactionId, Decision> decisions = new LinkedHashMap<>();
  private final Map<TransactionId, Proposal> proposals = new LinkedHashMap<>();

  /** Returns the outcome of a commit, or null if it may still go either way. */
  @Nullable Outcome findOutcome(CommitId commitId) {
    GatewayOutcomes gateway = gateways.get(commitId.transactionId().incarnation());
    if (gateway == null || proposals.containsKey(commitId.transactionId())) {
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
    GatewayOutcomes gateway = getGateway(commitId.transactionId().incarnation());
    Outcome previous = gateway.outcomes.put(commitId.commitSequence(), outcome);
    if (previous != null) {
      throw new IllegalStateException(
          "a commit has two outcomes: commitId=%s, previousTimestamp=%d, timestamp=%d"
              .formatted(commitId, previous.commitTimestamp(), outcome.commitTimestamp()));
    }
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

  void addProposal(Proposal proposal) {
    proposals.put(proposal.getId(), proposal);
  }

  /** Replaces the proposal for {@code id}, if there is one, with the outcome that was chosen. */
  void endProposal(TransactionId id, long chosenTimestamp) {
    Proposal proposal = proposals.remove(id);
    if (proposal == null) {
      return;
    }
    if (chosenTimestamp == Messages.NO_TIMESTAMP) {
      addOutcome(proposal.commitId(), Outcome.ABORTED);
    } else if (chosenTimestamp == proposal.commitTimestamp()) {
      addOutcome(proposal.commitId(), new Outcome(chosenTimestamp, proposal.response()));
      addDecision(proposal.toDecision());
    } else {
      throw new IllegalStateException(
          "chosenTimestamp=%d was not proposed: proposal=%s".formatted(chosenTimestamp, proposal));
    }
  }

  @Nullable Proposal findProposal(TransactionId id) {
    return proposals.get(id);
  }

  Collection<Proposal> getProposals() {
    return proposals.values();
  }

  /** Returns the commit timestamps of all proposals and undelivered decisions. */
  List<Long> listUnfinishedTimestamps() {
    return Stream.concat(
            proposals.values().stream().map(Proposal::commitTimestamp),
            decisions.values().stream().map(Decision::commitTimestamp))
        .toList();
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
    writer.writeVarInt(proposals.size());
    for (Proposal proposal : proposals.values()) {
      DurableFields.writeCommitId(writer, proposal.commitId());
      writer.writeVarLong(proposal.commitTimestamp());
      DurableFields.writeOptionalBytes(writer, proposal.response());
      DurableFields.writeList(writer, proposal.fragmentIds(), BinaryWriter::writeVarInt);
    }
  }

  /** Fills this empty table. */
  void read(BinaryReader reader, int version) {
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
    int proposalCount = version >= DurableFields.REGISTER_VERSION ? reader.readVarInt() : 0;
    for (int index = 0; index < proposalCount; index++) {
      addProposal(
          new Proposal(
              DurableFields.readCommitId(reader),
              reader.readVarLong(),
              DurableFields.readOptionalBytes(reader),
              DurableFields.readList(reader, BinaryReader::readVarInt)));
    }
  }

  private GatewayOutcomes getGateway(long incarnation) {
    return gateways.computeIfAbsent(incarnation, _ -> new GatewayOutcomes());
  }
}
