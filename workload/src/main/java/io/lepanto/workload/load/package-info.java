/** Loads generated rows with COPY, or exports them as CSV. */
package io.lepanto.workload.load;
