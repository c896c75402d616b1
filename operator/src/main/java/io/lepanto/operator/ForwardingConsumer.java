package io.lepanto.operator;

/** The base of a streaming operator, which passes its results to one downstream consumer. */
public abstract class ForwardingConsumer implements BatchConsumer {
  protected final BatchConsumer downstream;

  protected ForwardingConsumer(BatchConsumer downstream) {
    this.downstream = downstream;
  }

  @Override
  public void finish() {
    downstream.finish();
  }

  @Override
  public boolean isSatisfied() {
    return downstream.isSatisfied();
  }
}
