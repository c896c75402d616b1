# Where the audit log lives

| Option | Why not |
| --- | --- |
| A table, written in the audited transaction | It adds a write to each audited purchase. It loses failed attempts, and cannot log while a fragment is down. |
| The node's own log output | Its retention is not ours, and nobody can read it for a whole cluster. |
| **Files on the gateway, mirrored to the next node** | Chosen. A statement is logged before it runs, and its outcome afterwards. |

- It fails open. Refusing statements on a full disk would also refuse the `DELETE` or `DROP` that frees it.
- One log for everything would let failed logins, which need no password, displace the record of a `CREATE ROLE`.
- The redaction for `pg_stat_activity` cuts the text after `USER ... PASSWORD`, so a comment could hide a statement. The audit text is built from tokens instead.
- Tables are chosen by grants to a built-in role, so the choice needs no syntax or catalog entry, and follows backups and renames.

At first each session's first 16 keyed updates waited for a sync. With 64 short sessions of a superuser, that was most of their updates. They sold 3,323 to 4,322 purchases/s
in four runs of 4 s, beside 3,722 to 4,807 for an ordinary role. The allowance now belongs to the node. In those runs the audit thread used 3.5 s of CPU for 211,000 records, syncs included.
