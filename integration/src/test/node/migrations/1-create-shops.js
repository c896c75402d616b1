export async function up(knex) {
  await knex.schema.createTable("shop", (table) => {
    table.increments();
    table.string("name").notNullable().unique().comment("As on the sign");
    table.enu("state", ["open", "closed"]).defaultTo("open");
    table.timestamps(true, true);
  });
  await knex.schema.createTable("till", (table) => {
    table.bigIncrements();
    table.integer("shop_id").notNullable().references("shop.id").index();
    table.jsonb("options");
  });
}

export async function down(knex) {
  await knex.schema.dropTable("till").dropTable("shop");
}
