/** Point reads and scans of a store at a timestamp, starting at {@link StoreView}. */
package io.lepanto.storage.read;
