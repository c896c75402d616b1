package io.lepanto.session;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;

/** The statements of the simulated clients. All parameters and result columns are integers. */
enum SimulatedSql {
  BEGIN("BEGIN"),
  COMMIT("COMMIT"),
  ROLLBACK("ROLLBACK"),
  SAVEPOINT("SAVEPOINT s"),
  RELEASE("RELEASE s"),
  INNER_SAVEPOINT("SAVEPOINT t"),
  INNER_RELEASE("RELEASE t"),
  INNER_ROLLBACK("ROLLBACK TO t"),
  ROLLBACK_TO("ROLLBACK TO s"),
  ADD_PAYLOAD("UPDATE entries SET payload = payload + 1 WHERE id = $1"),
  CHANGE_ACCOUNT(
      "UPDATE accounts SET balance = balance + $2, version = version + 1, alias = -alias WHERE id = $1"),
  INSERT_ENTRY("INSERT INTO entries VALUES ($1, $2)"),
  UPDATE_ACCOUNT(
      "UPDATE accounts SET balance = balance + $2, version = version + 1 WHERE id = $1 RETURNING version"),
  UPDATE_BY_ALIAS(
      "UPDATE accounts SET balance = balance + $2, version = version + 1 WHERE alias = $1::bigint + 100 RETURNING version"),
  INSERT_ACCOUNT("INSERT INTO accounts VALUES ($1, 0, 0, $1::bigint + 100)"),
  INSERT_ORDER("INSERT INTO orders (account_id) VALUES ($1) RETURNING id"),
  DRAW_VALUE("SELECT nextval('orders_id_seq')"),
  MOVE_ENTRY("UPDATE entries SET attempt = $2 WHERE id = $1"),
  READ_BY_ATTEMPT("SELECT id + payload FROM entries WHERE attempt = $1"),
  READ_VERSION_TWICE(
      """
      SELECT b.version - a.version FROM accounts a JOIN accounts other ON other.id = $2 + 0 * a.version
      JOIN accounts b ON b.id = a.id + 0 * other.version WHERE a.id = $1
      """),
  READ_ATTEMPT("SELECT attempt FROM entries WHERE id = $1"),
  READ_BALANCE("SELECT balance FROM accounts WHERE id = $1"),
  READ_VERSION("SELECT version FROM accounts WHERE id = $1");

  static final String SCHEMA =
      """
      CREATE TABLE entries (id bigint PRIMARY KEY, attempt bigint UNIQUE, payload bigint DEFAULT 0);
      CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0), version bigint,
        alias bigint UNIQUE);
      CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint REFERENCES accounts)
      """;

  private final String text;

  SimulatedSql(String text) {
    this.text = text;
  }

  String getText() {
    return text;
  }

  /** Returns the Parse, Bind and Execute requests of one execution. */
  List<Request> createRequests(long... parameters) {
    byte[][] values =
        LongStream.of(parameters)
            .mapToObj(value -> Long.toString(value).getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    return List.of(
        new Request.Parse("", text, new int[0]),
        new Request.Bind("", "", Formats.TEXT, values, Formats.TEXT),
        new Request.Execute("", 0));
  }
}
