/** The {@link RuntimeFilter} that a join builds from its keys and pushes into a scan. */
package io.lepanto.operator.filter;
