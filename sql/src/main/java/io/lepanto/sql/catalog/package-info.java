/**
 * The descriptors of tables and views, and the {@link Catalog} in which the analyzer finds them.
 */
package io.lepanto.sql.catalog;
