package io.lepanto.simulation;

/** Unwinds the task during which a {@link SimulatedDisk} lost power. */
public final class SimulatedCrash extends Error {
  SimulatedCrash() {
    super("the simulated disk lost power", null, false, false);
  }
}
