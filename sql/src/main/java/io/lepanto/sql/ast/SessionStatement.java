package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that reads or changes only the state of its session. Setting names are in lower case,
 * and special forms such as {@code SET TIME ZONE} use the name of the setting that they stand for.
 */
public sealed interface SessionStatement extends Statement {
  /** {@code SET}. {@code values} is empty for {@code SET name TO DEFAULT}. */
  record SetSetting(String name, List<String> values, boolean isLocal)
      implements SessionStatement {}

  /** {@code RESET}. {@code name} is null for {@code RESET ALL}. */
  record ResetSetting(@Nullable String name) implements SessionStatement {}

  /** {@code SHOW}. {@code name} is null for {@code SHOW ALL}. */
  record ShowSetting(@Nullable String name) implements SessionStatement {}

  /** {@code DEALLOCATE}. {@code name} is null for {@code DEALLOCATE ALL}. */
  record Deallocate(@Nullable String name) implements SessionStatement {}

  /** {@code DISCARD SEQUENCES}. */
  record DiscardSequences() implements SessionStatement {}

  /** {@code DISCARD ALL}. */
  record DiscardAll() implements SessionStatement {}

  /** {@code UNLISTEN}, which has nothing to do because LISTEN is not supported. */
  record Unlisten() implements SessionStatement {}
}
