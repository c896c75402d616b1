package io.lepanto.catalog;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.operator.function.SequenceFunctions;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.security.Privilege;
import io.lepanto.transaction.protocol.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the sequence functions of one statement on one node. Thread-safe. */
public final class StatementSequences implements SequenceFunctions.Access {
  /**
   * The key under which the values of a session have the id of the sequence of {@code lastval()}.
   */
  private static final long LAST_SEQUENCE_KEY = 0;

  /**
   * What the session must apply after the statement.
   *
   * @param sessionValues the new results of {@code currval} by sequence id
   * @param assignments the sequences after {@code setval}, which still lack a new version
   */
  public record Effects(Map<Long, Long> sessionValues, List<SequenceDescriptor> assignments) {
    public static final Effects NONE = new Effects(Map.of(), List.of());

    public Effects combineWith(Effects later) {
      Map<Long, Long> values = new HashMap<>(sessionValues);
      values.putAll(later.sessionValues);
      return new Effects(
          values, Stream.concat(assignments.stream(), later.assignments.stream()).toList());
    }
  }

  /**
   * Ends an evaluation that must not block, and is to be repeated once a cache has been refilled.
   */
  public static final class RefillException extends RuntimeException {
    private final transient CompletableFuture<?> refill;

    private RefillException(CompletableFuture<?> refill) {
      super(null, null, false, false);
      this.refill = refill;
    }

    public CompletableFuture<?> awaitRefill() {
      return refill.copy();
    }
  }

  /** The statement's draws from one sequence. */
  private static final class Draws {
    final SequenceAllocator.IndexCache cache;

    /** Empty if the statement may block, since it is then evaluated only once. */
    final List<Long> indexes = new ArrayList<>(1);

    int usedCount;

    Draws(SequenceAllocator.IndexCache cache) {
      this.cache = cache;
    }
  }

  private final SequenceAllocator allocator;
  private final SequenceScope scope;
  private final boolean mayBlock;
  private final Map<String, Draws> drawsByName = new HashMap<>(2);
  private final Map<Long, Long> sessionValues = new HashMap<>(4);
  private final Map<String, SequenceDescriptor> assignmentsByName = new HashMap<>(0);

  /** Unless {@code mayBlock}, an empty cache causes a {@link RefillException}. */
  public StatementSequences(SequenceAllocator allocator, SequenceScope scope, boolean mayBlock) {
    this.allocator = allocator;
    this.scope = scope;
    this.mayBlock = mayBlock;
  }

  public synchronized Effects getEffects() {
    return new Effects(Map.copyOf(sessionValues), List.copyOf(assignmentsByName.values()));
  }

  @Override
  public synchronized long drawValue(String name, boolean checksPrivilege) {
    SequenceScope.Entry entry = scope.resolveName(name);
    SequenceDescriptor sequence =
        checksPrivilege
            ? entry.requirePrivilege(Privilege.USAGE, Privilege.UPDATE)
            : entry.sequence();
    scope.checkWritable("nextval");
    if (assignmentsByName.containsKey(sequence.name())) {
      throw DatabaseException.createUnsupported(
          "nextval after setval of the same sequence in one statement");
    }
    Long value =
        sequence.findValue(
            takeIndex(
                drawsByName.computeIfAbsent(
                    sequence.name(), _ -> new Draws(allocator.getCache(sequence)))));
    if (value == null) {
      SequenceDescriptor.Parameters parameters = sequence.parameters();
      boolean isAscending = parameters.increment() > 0;
      throw new DatabaseException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  isAscending ? "maximum" : "minimum",
                  sequence.name(),
                  isAscending ? parameters.maxValue() : parameters.minValue()));
    }
    sessionValues.put(sequence.id(), value);
    sessionValues.put(LAST_SEQUENCE_KEY, sequence.id());
    return value;
  }

  @Override
  public synchronized long getSessionValue(@Nullable String name) {
    SequenceDescriptor sequence =
        name == null
            ? null
            : scope.resolveName(name).requirePrivilege(Privilege.USAGE, Privilege.SELECT);
    Long value = findSessionValue(sequence == null ? LAST_SEQUENCE_KEY : sequence.id());
    if (value == null) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          (sequence == null ? "lastval" : "currval of sequence \"" + sequence.name() + "\"")
              + " is not yet defined in this session");
    }
    return sequence == null ? requireNonNull(findSessionValue(value)) : value;
  }

  @Override
  public synchronized void setValue(String name, long value, boolean isCalled) {
    SequenceDescriptor sequence =
        scope.resolveName(name).requirePrivilege(Privilege.UPDATE, Privilege.UPDATE);
    scope.checkWritable("setval");
    SequenceDescriptor.Parameters parameters = sequence.parameters();
    if (value < parameters.minValue() || value > parameters.maxValue()) {
      throw new DatabaseException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(value, sequence.name(), parameters.minValue(), parameters.maxValue()));
    }
    assignmentsByName.put(sequence.name(), sequence.withValue(value, isCalled, 0));
    if (isCalled) {
      sessionValues.put(sequence.id(), value);
    }
  }

  @Override
  public @Nullable Long readLastValue(String name) {
    SequenceDescriptor.Origin position =
        Futures.awaitResult(
            allocator.readPosition(
                scope.resolveName(name).requirePrivilege(Privilege.SELECT, Privilege.USAGE)));
    return position.isCalled() ? position.value() : null;
  }

  private @Nullable Long findSessionValue(long key) {
    return (sessionValues.containsKey(key) ? sessionValues : scope.sessionValues()).get(key);
  }

  private long takeIndex(Draws draws) {
    if (draws.usedCount < draws.indexes.size()) {
      return draws.indexes.get(draws.usedCount++);
    }
    long index;
    while ((index = draws.cache.takeIndex()) == SequenceAllocator.NO_INDEX) {
      if (!mayBlock) {
        // The next evaluation uses the same indexes again, so that the wait leaves no gap.
        drawsByName.values().forEach(other -> other.usedCount = 0);
        sessionValues.clear();
        throw new RefillException(draws.cache.requestRefill());
      }
      Futures.awaitResult(draws.cache.requestRefill());
    }
    if (!mayBlock) {
      draws.indexes.add(index);
      draws.usedCount++;
    }
    return index;
  }
}
