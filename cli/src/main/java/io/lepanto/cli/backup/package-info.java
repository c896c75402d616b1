/**
 * The client side of {@code backup}, {@code verify-backup} and {@code restore}: the manifest, and
 * the procedure calls that make the nodes write and read the data files.
 */
package io.lepanto.cli.backup;
