/**
 * The CASPaxos register that holds the configuration of a fragment: {@link ConfigurationRegister}
 * proposes, and {@link Acceptor} votes.
 */
package io.lepanto.replication.register;
