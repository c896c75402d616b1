package io.lepanto.operator.write;

/** The cause of a constraint violation, which tells the producer of a batch which row failed. */
public final class FailingRow extends Exception {
  private final int rowIndex;

  FailingRow(int rowIndex) {
    super("rowIndex=" + rowIndex, null, false, false);
    this.rowIndex = rowIndex;
  }

  public int getRowIndex() {
    return rowIndex;
  }
}
