package io.lepanto.sql.analyzer.result;

import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.TableDescriptor;
import java.util.List;

/**
 * What must follow a write that may remove keys of {@code parent} to which {@code key} refers.
 *
 * @param oldOutputs the outputs of the write with the referenced columns of each old row
 * @param newOutputs the same for the new row; empty for DELETE
 */
public record ReferentialAction(
    TableDescriptor child,
    ForeignKey key,
    TableDescriptor parent,
    List<Integer> oldOutputs,
    List<Integer> newOutputs) {
  public boolean isDelete() {
    return newOutputs.isEmpty();
  }

  public ForeignKey.Action getAction() {
    return isDelete() ? key.onDelete() : key.onUpdate();
  }
}
