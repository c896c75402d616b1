/**
 * The catalog, stored as a replicated table: {@link CatalogCache} reads it and {@link
 * CatalogWriter} changes it.
 */
package io.lepanto.catalog;
