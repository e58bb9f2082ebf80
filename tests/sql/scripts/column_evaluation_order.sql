-- One row of VALUES, and a SET clause, are evaluated in the order of the table's columns.
CREATE TABLE account (id serial PRIMARY KEY, root_id int, name text, last_id serial);
INSERT INTO account (root_id, name)
  VALUES (currval('account_id_seq'), 'A-' || currval('account_id_seq')) RETURNING *;
INSERT INTO account (name, root_id) VALUES (lastval(), nextval('account_id_seq')) RETURNING *;
INSERT INTO account (root_id, id) VALUES (currval('account_last_id_seq'), DEFAULT) RETURNING *;
UPDATE account SET name = currval('account_id_seq'), root_id = nextval('account_id_seq')
  WHERE id = 1 RETURNING *;
INSERT INTO account (id) VALUES (1) ON CONFLICT (id) DO UPDATE
  SET name = currval('account_id_seq'), root_id = nextval('account_id_seq') RETURNING *;

-- Several rows of VALUES, and a query, precede the defaults.
INSERT INTO account (root_id) VALUES (currval('account_id_seq')), (currval('account_id_seq'))
  RETURNING *;
INSERT INTO account (name, root_id) SELECT nextval('account_id_seq'), currval('account_id_seq')
  FROM generate_series(1, 2) RETURNING *;
