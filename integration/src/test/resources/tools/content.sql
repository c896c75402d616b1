SET TIME ZONE 'UTC';
SELECT format('SELECT to_jsonb(r)::text FROM %I r ORDER BY 1', table_name)
FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1 \gexec

SELECT table_name, column_name, udt_name, is_nullable, column_default IS NULL, identity_generation
FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position;

SELECT relname, relkind, relowner::regrole, relacl, obj_description(oid, 'pg_class'), pg_get_indexdef(oid)
FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1;

SELECT attname, attacl, col_description(attrelid, attnum)
FROM pg_attribute WHERE attrelid = 'ticket'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum;

SELECT conrelid::regclass::text, conname, convalidated, obj_description(oid, 'pg_constraint'),
    CASE WHEN contype <> 'c' THEN pg_get_constraintdef(oid) END
FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2;

SELECT seqrelid::regclass::text, seqtypid, seqstart, seqincrement, seqmax, seqcache FROM pg_sequence ORDER BY 1;
