export async function up(knex) {
  await knex.schema.alterTable("shop", (table) => {
    table.decimal("commission", 4, 2).notNullable().defaultTo(0.05);
    table.renameColumn("name", "title");
  });
}

export async function down(knex) {
  await knex.schema.alterTable("shop", (table) => {
    table.dropColumn("commission");
    table.renameColumn("title", "name");
  });
}
