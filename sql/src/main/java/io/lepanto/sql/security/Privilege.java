package io.lepanto.sql.security;

import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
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
  /** Applies to the schema. */
  CREATE('C'),
  /** Applies to sequences. */
  USAGE('U');

  public static final List<Privilege> FOR_SEQUENCES = List.of(SELECT, UPDATE, USAGE);

  private final char letter;

  Privilege(char letter) {
    this.letter = letter;
  }

  public static List<Privilege> listForTables() {
    return List.copyOf(EnumSet.range(INSERT, TRIGGER));
  }

  public static List<Privilege> listApplicable(Relation relation) {
    return relation instanceof SequenceDescriptor ? FOR_SEQUENCES : listForTables();
  }

  public char getLetter() {
    return letter;
  }

  public boolean appliesToColumns() {
    return this == INSERT || this == SELECT || this == UPDATE || this == REFERENCES;
  }
}
