// Exercises node-postgres against the server that the PG* environment variables name.
import assert from "node:assert/strict";
import pg from "pg";
import Cursor from "pg-cursor";

const client = new pg.Client();
await client.connect();
await client.query(`
  DROP TABLE IF EXISTS node_items;
  CREATE TABLE node_items (
    id integer PRIMARY KEY, label text, price numeric(8, 2), added_at timestamptz, content bytea)`);

const addedAt = new Date("2024-02-29T12:34:56.789Z");
const content = Buffer.from([0, 1, 255]);
for (let id = 1; id <= 25; id++) {
  await client.query({
    name: "insert-item",
    text: "INSERT INTO node_items VALUES ($1, $2, $3, $4, $5)",
    values: [id, `ítem ${id}`, id + 0.5, addedAt, content],
  });
}

const selected = await client.query("SELECT * FROM node_items WHERE id = ANY($1)", [[7, 99]]);
assert.deepEqual(selected.rows, [
  { id: 7, label: "ítem 7", price: "7.50", added_at: addedAt, content },
]);

await assert.rejects(client.query("INSERT INTO node_items (id) VALUES ($1)", [1]), {
  code: "23505",
  constraint: "node_items_pkey",
  table: "node_items",
});
await assert.rejects(client.query("SELECT missing FROM node_items"), {
  code: "42703",
  position: "8",
});

await client.query("BEGIN");
assert.equal((await client.query("DELETE FROM node_items WHERE id > $1", [5])).rowCount, 20);
await client.query("ROLLBACK");

const cursor = client.query(new Cursor("SELECT id FROM node_items ORDER BY id"));
const pageSizes = [];
for (let page = await cursor.read(10); page.length > 0; page = await cursor.read(10)) {
  pageSizes.push(page.length);
}
await cursor.close();
assert.deepEqual(pageSizes, [10, 10, 5]);

await client.end();
console.log("passed");
