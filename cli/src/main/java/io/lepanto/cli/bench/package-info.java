/**
 * The commands that run a workload against the system that {@link TargetOptions} chooses: {@code
 * bench}, {@code check} and {@code demo}.
 */
package io.lepanto.cli.bench;
