package io.lepanto.sql.ast;

import java.util.List;

/**
 * A type as written in a cast or a column definition.
 *
 * @param name the name in {@code pg_type}, so {@code int4} for the keyword INTEGER
 * @param modifiers the length, or the precision and scale
 */
public record TypeName(String name, List<Integer> modifiers, boolean isArray, int position) {}
