databaseChangeLog:
  - changeSet:
      id: create-vouchers
      author: lepanto
      changes:
        - createSequence: { sequenceName: voucher_number, startValue: 1000, incrementBy: 10 }
        - createTable:
            tableName: campaign
            remarks: A promotion
            columns:
              - column: { name: id, type: int, autoIncrement: true, constraints: { primaryKey: true } }
              - column: { name: title, type: varchar(50), constraints: { nullable: false, unique: true } }
        - createTable:
            tableName: voucher
            columns:
              - column:
                  name: id
                  type: bigint
                  defaultValueSequenceNext: voucher_number
                  constraints: { primaryKey: true }
              - column:
                  name: campaign_id
                  type: int
                  constraints: { foreignKeyName: voucher_campaign, references: campaign(id) }
        - insert:
            tableName: campaign
            columns: [column: { name: title, value: spring }]
  - changeSet:
      id: add-discount
      author: lepanto
      preConditions: [tableExists: { tableName: campaign }]
      changes:
        - addColumn:
            tableName: campaign
            columns: [column: { name: discount, type: "decimal(4,2)", defaultValueNumeric: 1.5 }]
        - createIndex:
            indexName: voucher_by_campaign
            tableName: voucher
            columns: [column: { name: campaign_id }]
        - createView: { viewName: offer, selectQuery: "SELECT title, discount FROM campaign" }
