/** The seeded generator of the lottery's rows, starting at {@link Dataset}. */
package io.lepanto.workload.data;
