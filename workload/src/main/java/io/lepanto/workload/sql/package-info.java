/** The workload's SQL, and the {@link Database} through which it reaches Lepanto or a peer. */
package io.lepanto.workload.sql;
