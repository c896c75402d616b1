package io.lepanto.transaction.replica;

import io.lepanto.transaction.ProcedureHandler;
import io.lepanto.transaction.protocol.Messages.ConfirmLocks;
import io.lepanto.transaction.protocol.Messages.Execute;
import io.lepanto.transaction.protocol.Messages.Executed;
import io.lepanto.transaction.protocol.Messages.LocksHeld;
import io.lepanto.transaction.protocol.Messages.ProtocolStep;
import io.lepanto.transaction.protocol.Messages.Read;
import io.lepanto.transaction.protocol.Messages.ReadAnswer;
import java.util.concurrent.CompletableFuture;

/**
 * The services of a replica during one term as primary. Nothing here outlives the term: the next
 * primary starts from the {@link FragmentState} alone.
 */
record PrimaryServices(
    Term term,
    ParticipantTable participants,
    CommitService commits,
    DecisionRegister register,
    BarrierService barriers,
    ReadService reads,
    BulkWriteService bulkWrites,
    Supervisor supervisor,
    OpenTransactionTracker openTransactions,
    KeyedDemand demand) {

  static PrimaryServices startTerm(Term term, SnapshotReader snapshots, ProcedureHandler handler) {
    ParticipantTable participants = new ParticipantTable(term);
    CommitService commits = new CommitService(term, participants, handler);
    Supervisor supervisor = new Supervisor(term, participants, commits);
    BarrierService barriers = new BarrierService(term, commits, participants.getBackdatingGuard());
    commits.recoverTransactions();
    supervisor.evictAbandonedParticipants();
    supervisor.ensureRunning();
    term.space().sampleDisks();
    return new PrimaryServices(
        term,
        participants,
        commits,
        new DecisionRegister(term),
        barriers,
        new ReadService(term, participants, barriers, snapshots, handler),
        new BulkWriteService(term, participants, snapshots),
        supervisor,
        new OpenTransactionTracker(term, participants),
        new KeyedDemand(term.getScheduler()));
  }

  CompletableFuture<Executed> executeRequest(Execute request) {
    openTransactions.admitRequest(request);
    if (request.isFirst()
        && request.procedure() != null
        && !(request.step() instanceof ProtocolStep.Continue)) {
      demand.recordCommit();
    }
    CompletableFuture<Executed> answer = commits.executeRequest(request);
    supervisor.recordContact(request.transactionId());
    if (request.step() instanceof ProtocolStep.Prepare prepare) {
      supervisor.recordGracePeriod(request.transactionId(), prepare.gracePeriodMillis());
    } else if (request.step() instanceof ProtocolStep.Continue step) {
      supervisor.recordGracePeriod(request.transactionId(), step.gracePeriodMillis());
    }
    return answer;
  }

  CompletableFuture<ReadAnswer> executeRead(Read request) {
    demand.recordRead();
    return reads.executeRead(request);
  }

  CompletableFuture<LocksHeld> confirmLocks(ConfirmLocks request) {
    supervisor.recordContact(request.transactionId());
    return participants.confirmLocks(request.transactionId());
  }

  void endTerm() {
    term.log().close();
    participants.dropParticipants();
  }
}
