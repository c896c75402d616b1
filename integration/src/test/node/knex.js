// Runs knex migrations on the server that the PG* environment variables name.
import assert from "node:assert/strict";
import createKnex from "knex";

const knex = createKnex({
  client: "pg",
  connection: {},
  migrations: { directory: `${import.meta.dirname}/migrations` },
});

await knex.migrate.up();
const [{ id }] = await knex("shop").insert({ name: "kiosk" }, ["id"]);
await knex("till").insert({ shop_id: id, options: { receipts: true } });

assert.deepEqual(await knex.migrate.latest(), [2, ["2-add-commission.js"]]);
assert.deepEqual(
  await knex("till").join("shop", "shop.id", "shop_id").select("title", "commission", "options"),
  [{ title: "kiosk", commission: "0.05", options: { receipts: true } }],
);
await assert.rejects(knex("till").insert({ shop_id: -1 }), { code: "23503" });
assert.deepEqual(await knex("shop").columnInfo("title"), {
  type: "character varying",
  maxLength: 255,
  nullable: false,
  defaultValue: null,
});

await knex.migrate.rollback();
assert.ok(await knex.schema.hasColumn("shop", "name"));
await knex.migrate.rollback();
assert.ok(!(await knex.schema.hasTable("shop")));

await knex.destroy();
console.log("passed");
