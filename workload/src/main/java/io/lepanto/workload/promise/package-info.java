/**
 * The promise check. {@link PromiseCheck} runs each {@link Workload} under a {@link FaultInjector},
 * and checks the recorded {@link History}.
 */
package io.lepanto.workload.promise;
