package io.lepanto.sql.ast;

/** An unqualified name and its position in the statement text. */
public record Identifier(String name, int position) {}
