-- Lists the objects of catalog.sql.
SET TIME ZONE 'UTC';
SELECT obj_description('billing'::regnamespace, 'pg_namespace'), enum_range(NULL::billing.stage);
SELECT seqrelid::regclass, seqcache FROM pg_sequence ORDER BY seqrelid;
SELECT attrelid::regclass, attname, format_type(atttypid, atttypmod), attcollation, attidentity,
       pg_get_expr(adbin, adrelid)
  FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attrelid IN ('customers'::regclass, 'billing.invoices'::regclass) AND attnum > 0
  ORDER BY attrelid, attnum;
SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint
  WHERE conrelid = 'billing.invoices'::regclass AND contype <> 'n' ORDER BY 1;
SELECT indexdef FROM pg_indexes WHERE schemaname = 'billing' ORDER BY 1;
SELECT setconfig FROM pg_db_role_setting ORDER BY setrole;
SELECT has_schema_privilege('accountant', 'billing', 'USAGE'),
       has_table_privilege('accountant', 'billing.invoices', 'UPDATE'),
       has_table_privilege('accountant', 'customers', 'SELECT');

INSERT INTO customers (id, name) VALUES (8, 'Oslo');
INSERT INTO billing.invoices (customer_id, amount, created_at) VALUES (8, 5, '2026-01-02 00:00Z') RETURNING *;
TABLE billing.totals;
SELECT number FROM billing.invoices WHERE created_at > '2025-01-01' ORDER BY created_at;
SELECT number FROM billing.invoices WHERE created_at AT TIME ZONE 'UTC' = '2026-01-01';
