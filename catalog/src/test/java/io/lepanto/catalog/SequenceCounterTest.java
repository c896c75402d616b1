package io.lepanto.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.TransactionManager;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs concurrent claims whose calls are reordered and fail, so that their sources change often.
 */
final class SequenceCounterTest {
  private static final int FRAGMENT_COUNT = 3;
  private static final int CLAIM_COUNT = 20_000;

  private final Random random = new Random(1);
  private final List<Runnable> pendingCalls = new ArrayList<>();
  private final Map<Integer, Object> rowsByFragmentId = new HashMap<>();

  @Test
  void grantsDisjointRanges() {
    SequenceCounter counter =
        new SequenceCounter(
            createProxy(
                TransactionManager.class,
                (_, _, arguments) -> sendCall((ProcedureCall) ((List<?>) arguments[0]).getFirst())),
            FRAGMENT_COUNT,
            1);
    List<Long> indexes = new ArrayList<>();
    for (int claim = 0; claim < CLAIM_COUNT; claim++) {
      int count = random.nextInt(1, 5);
      counter
          .claimIndexes(count)
          .thenAccept(start -> LongStream.range(start, start + count).forEach(indexes::add));
      while (pendingCalls.size() > random.nextInt(8)) {
        pendingCalls.remove(random.nextInt(pendingCalls.size())).run();
      }
    }
    assertThat(indexes).hasSizeGreaterThan(CLAIM_COUNT).hasSameSizeAs(new HashSet<>(indexes));
  }

  /** A call that fails may or may not have run. */
  private CompletableFuture<List<ProcedureResult>> sendCall(ProcedureCall call) {
    ProcedureContext fragment =
        createProxy(
            ProcedureContext.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getFragmentId" -> call.fragmentId();
                  case "getRow" -> rowsByFragmentId.get(call.fragmentId());
                  default -> rowsByFragmentId.put(call.fragmentId(), arguments[2]) == null;
                });
    CompletableFuture<List<ProcedureResult>> results = new CompletableFuture<>();
    int outcome = random.nextInt(8);
    if (outcome < 2) {
      pendingCalls.add(
          () ->
              results.completeExceptionally(
                  new DatabaseException(
                      SqlState.STATEMENT_COMPLETION_UNKNOWN, "injected failure")));
    }
    if (outcome > 0) {
      pendingCalls.add(
          () ->
              results.complete(
                  List.of(
                      new CatalogProcedures((_, request) -> new ProcedureResult(request, true))
                          .runProcedure(fragment, call.request()))));
    }
    return results;
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
