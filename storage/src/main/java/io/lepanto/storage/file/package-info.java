/** Immutable, checksummed data files and their caches. */
package io.lepanto.storage.file;
