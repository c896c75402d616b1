/**
 * A node's access to time, threads, disk and network. {@link NodeEnvironment} bundles the
 * interfaces, which the simulator also implements. {@link AdmissionController} and the rate
 * limiters give short transactions priority over other work.
 */
package io.lepanto.common.io;
