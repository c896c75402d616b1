/** The options that several commands share. */
package io.lepanto.cli.option;
