/** Failure detection by heartbeats, in {@link FailureDetector}. */
package io.lepanto.replication.membership;
