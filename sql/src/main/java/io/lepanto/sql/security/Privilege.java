package io.lepanto.sql.security;

import java.util.EnumSet;
import java.util.List;

/** What GRANT can give, in the order of PostgreSQL's access lists. The catalog stores ordinals. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  /** Applies to the schema, and all others to tables and views. */
  CREATE('C');

  private final char letter;

  Privilege(char letter) {
    this.letter = letter;
  }

  public static List<Privilege> listForTables() {
    return List.copyOf(EnumSet.range(INSERT, TRIGGER));
  }

  public char getLetter() {
    return letter;
  }

  public boolean appliesToColumns() {
    return this == INSERT || this == SELECT || this == UPDATE || this == REFERENCES;
  }
}
