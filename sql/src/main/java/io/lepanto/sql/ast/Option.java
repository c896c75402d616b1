package io.lepanto.sql.ast;

import java.util.List;

/**
 * An element of an option list, as in COPY and EXPLAIN.
 *
 * @param values empty if the option has no argument, and several for a column list; an asterisk is
 *     the value "*"
 */
public record Option(String name, List<String> values, int position) {}
