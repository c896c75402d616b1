/** The {@link WriteAheadLog} of a replica, with group commit. */
package io.lepanto.storage.wal;
