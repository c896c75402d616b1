/**
 * The life cycle of a store: {@link StorageEngine} opens a {@link LocalFragmentStore}, which
 * recovers, checkpoints and compacts its files.
 */
package io.lepanto.storage.engine;
