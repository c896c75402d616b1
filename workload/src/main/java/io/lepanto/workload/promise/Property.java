package io.lepanto.workload.promise;

/** The properties that a history is checked against. {@code docs/guarantees.md} defines them. */
public enum Property {
  DURABILITY("Acknowledged writes survive"),
  NOT_APPLIED("Refused writes have no effect"),
  ATOMICITY("Transactions apply completely and once"),
  INTEGRITY("Reads return only what was written"),
  SERIALIZABILITY("Transactions are serializable"),
  REAL_TIME_ORDER("No read is stale"),
  SNAPSHOT("Queries read one whole snapshot"),
  OPACITY("Even an aborted transaction sees one state"),
  SINGLE_SALE("Nothing is sold or paid twice"),
  SEALED_DRAW("A closed draw does not change"),
  UNIQUE_VALUES("No sequence repeats a value"),
  CONSTRAINTS("Valid constraints hold for every row"),
  VALID_REJECTION("Every rejection has a cause"),
  AVAILABILITY("Fragments with a live copy keep serving"),
  REFUSAL("Fragments with no live copy are refused with 57P03"),
  REFUSAL_LATENCY("A refusal takes at most a second"),
  RECOVERY("Nodes stay up and recover without an operator"),
  DOCUMENTED_ERRORS("Every error has a documented SQLSTATE"),
  PROGRESS("Every kind of transaction commits after the faults");

  private final String description;

  Property(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
