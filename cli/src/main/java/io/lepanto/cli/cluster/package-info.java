/**
 * Cluster directories and node processes: {@link LocalCluster} runs nodes on this machine, and
 * {@link Deployment} writes the configuration and certificates for separate machines.
 */
package io.lepanto.cli.cluster;
