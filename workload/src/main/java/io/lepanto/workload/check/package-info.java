/** Verifies the answers and the stored data after a draw night, starting at {@link Verifier}. */
package io.lepanto.workload.check;
