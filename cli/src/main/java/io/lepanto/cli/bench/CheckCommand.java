package io.lepanto.cli.bench;

import picocli.CommandLine.Command;

/** {@code lepanto check}: tests of a running system. */
@Command(
    name = "check",
    description = "Check a cluster's guarantees.",
    subcommands = PromisesCommand.class)
public final class CheckCommand {}
