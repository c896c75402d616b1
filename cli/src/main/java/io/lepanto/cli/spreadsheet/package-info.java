/**
 * The {@code import} command: converts the cells of a spreadsheet's CSV export and loads them with
 * COPY.
 */
package io.lepanto.cli.spreadsheet;
