/**
 * The {@code lepanto} command: one picocli class for each subcommand, starting at {@link
 * LepantoCommand}.
 */
package io.lepanto.cli;
