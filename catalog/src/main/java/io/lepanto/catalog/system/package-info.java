/**
 * The read-only tables of {@code pg_catalog} and {@code information_schema}, and the monitoring
 * tables, listed in {@link SystemTables}.
 */
package io.lepanto.catalog.system;
