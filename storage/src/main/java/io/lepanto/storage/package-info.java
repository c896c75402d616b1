/**
 * The interface of one fragment's multi-version store: {@link FragmentStore}, its {@link ReadView}
 * and the {@link WriteSet} of a transaction. The subpackages implement it.
 */
package io.lepanto.storage;
