/**
 * The {@code lepanto} command: one picocli class for each subcommand, starting at {@link
 * LepantoCommand}. Subpackages do the work that is more than parsing options.
 */
package io.lepanto.cli;
