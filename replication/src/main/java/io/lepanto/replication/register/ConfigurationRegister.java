package io.lepanto.replication.register;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.membership.FailureDetector;
import io.lepanto.replication.register.RegisterProtocol.RegisterValue;
import io.lepanto.replication.register.RegisterProtocol.Vote;
import io.lepanto.replication.register.RegisterProtocol.VoteRequest;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's proposer and acceptor of a fragment's CASPaxos register, on the event loop. The
 * register only moves forward: a proposal replaces a configuration that is before it, and otherwise
 * just reads. So at most one configuration is ever chosen for each epoch and revision.
 *
 * <p>Rounds repeat, with random back-off, while there is a proposal or the local acceptor has not
 * recovered.
 */
public final class ConfigurationRegister {
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(1);
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(250).toNanos();

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final FragmentGroup group;
  private final Acceptor acceptor;
  private final Consumer<FragmentConfiguration> learner;
  private @Nullable FragmentConfiguration proposal;
  private long highestBallot;
  private boolean isActive;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  private ConfigurationRegister(
      NodeEnvironment environment,
      Rpc rpc,
      FragmentGroup group,
      AcceptorStore store,
      Consumer<FragmentConfiguration> learner) {
    this.environment = environment;
    this.rpc = rpc;
    this.group = group;
    this.learner = learner;
    acceptor = new Acceptor(group, environment.nodeId(), store);
  }

  /**
   * Starts this node's share of every register that it holds, and returns them by fragment id.
   *
   * @param learner receives the configuration that each completed round has chosen
   */
  public static Map<Integer, ConfigurationRegister> startRegisters(
      NodeEnvironment environment,
      Rpc rpc,
      AcceptorStore store,
      Consumer<FragmentConfiguration> learner) {
    Map<Integer, ConfigurationRegister> registers = new HashMap<>();
    for (FragmentGroup group :
        FragmentGroup.listGroupsOfNode(environment.nodeId(), environment.nodeCount())) {
      ConfigurationRegister register =
          new ConfigurationRegister(environment, rpc, group, store, learner);
      registers.put(group.fragmentId(), register);
      register.scheduleRetry();
    }
    rpc.registerRequestHandler(
        RegisterProtocol.VOTE,
        (_, request) ->
            Objects.requireNonNull(registers.get(request.fragmentId())).acceptor.castVote(request));
    return registers;
  }

  /** Proposes {@code configuration}, instead of any earlier proposal, until a round completes. */
  public void proposeConfiguration(FragmentConfiguration configuration) {
    proposal = configuration;
    if (!isActive) {
      startRound();
    }
  }

  /** Returns whether a proposal is pending whose backup is still healthy. */
  public boolean hasViableProposal(FailureDetector detector) {
    return proposal != null && detector.isHealthy(proposal.backup());
  }

  /** Stops retrying the proposal. A round in progress may still choose it. */
  public void withdrawProposal() {
    proposal = null;
  }

  /** Returns whether the local acceptor counts towards a majority. */
  public boolean isRecovered() {
    return acceptor.isRecovered();
  }

  private void startRound() {
    isActive = proposal != null || !acceptor.isRecovered();
    if (!isActive) {
      backoffNanos = MIN_BACKOFF_NANOS;
      return;
    }
    long ballot =
        RegisterProtocol.createBallotAbove(
            Math.max(highestBallot, acceptor.getPromisedBallot()), environment.nodeId());
    highestBallot = ballot;
    new Phase(ballot, null, promises -> startAcceptPhase(ballot, promises.getLatestValue()))
        .sendRequests();
  }

  private void startAcceptPhase(long ballot, RegisterValue current) {
    RegisterValue value = current;
    if (proposal != null && current.configuration().isBefore(proposal)) {
      value = new RegisterValue(proposal, current.recoveryBallots());
    }
    if (!acceptor.isRecovered()) {
      value = value.withRecoveryBallot(group.getSlot(environment.nodeId()), ballot);
    }
    FragmentConfiguration chosen = value.configuration();
    new Phase(ballot, value, _ -> finishRound(ballot, chosen)).sendRequests();
  }

  private void finishRound(long ballot, FragmentConfiguration chosen) {
    if (!acceptor.isRecovered()) {
      acceptor.markRecovered(ballot);
    }
    if (proposal != null && !chosen.isBefore(proposal)) {
      proposal = null;
    }
    learner.accept(chosen);
    startRound();
  }

  private void scheduleRetry() {
    isActive = true;
    Duration delay = Duration.ofNanos(environment.random().nextLong(backoffNanos));
    backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
    environment.eventLoop().schedule(delay, this::startRound);
  }

  /** The prepare or the accept of one round. */
  private final class Phase {
    private final VoteRequest request;
    private final Consumer<Quorum> onQuorum;
    private final Quorum quorum = new Quorum(group);
    private int answerCount;
    private boolean isFinished;

    Phase(long ballot, @Nullable RegisterValue value, Consumer<Quorum> onQuorum) {
      request = new VoteRequest(group.fragmentId(), ballot, value);
      this.onQuorum = onQuorum;
    }

    void sendRequests() {
      for (int nodeId : group.getNodeIds()) {
        rpc.sendRequest(nodeId, RegisterProtocol.VOTE, request, VOTE_TIMEOUT)
            .whenComplete((vote, _) -> environment.eventLoop().execute(() -> handleAnswer(vote)));
      }
    }

    /** A refusal ends the phase, which might otherwise wait for the timeout of a paused node. */
    private void handleAnswer(@Nullable Vote vote) {
      if (isFinished) {
        return;
      }
      answerCount++;
      boolean isRefused = vote != null && !vote.isGranted();
      if (vote != null) {
        highestBallot = Math.max(highestBallot, vote.state().promisedBallot());
        if (vote.isGranted()) {
          quorum.addVote(vote);
        }
      }
      if (quorum.isSufficient()) {
        isFinished = true;
        onQuorum.accept(quorum);
      } else if (isRefused || answerCount == group.getSize()) {
        isFinished = true;
        scheduleRetry();
      }
    }
  }
}
