CREATE TABLE users (padding int, id int PRIMARY KEY, email varchar(40), deleted_at timestamptz, code int, details jsonb);
INSERT INTO users (id, email, deleted_at, code, details) VALUES (1, 'A@x', NULL, 1, '{"k": "a"}'), (2, 'a@x', '2024-01-01', 1, NULL), (3, 'b@x', NULL, NULL, '{"k": "b"}');
CREATE UNIQUE INDEX ON users (lower(email)) WHERE deleted_at IS NULL;
CREATE INDEX ON users ((details ->> 'k') DESC, code);
CREATE INDEX ON users (code) WHERE code IS NOT NULL AND deleted_at > '2020-01-01';
CREATE INDEX ON users ((code + id), (email) varchar_pattern_ops);
SELECT indexrelid::regclass::text, indkey::text, indpred IS NULL, indexprs IS NULL FROM pg_index WHERE indrelid = 'users'::regclass;

-- errors
CREATE UNIQUE INDEX ON users (lower(email));
CREATE INDEX ON users (date(deleted_at));
CREATE INDEX ON users (id) WHERE deleted_at > now();
CREATE INDEX ON users (id) WHERE code;
CREATE INDEX ON users ((details::json));
CREATE INDEX ON users (lower(missing));
CREATE INDEX ON users ((other.id));
CREATE INDEX ON users ((1 / (id - 2)));
INSERT INTO users (id, email) VALUES (4, 'B@X');
UPDATE users SET deleted_at = NULL WHERE id = 2;
INSERT INTO users (id, email) VALUES (4, 'B@X') ON CONFLICT (lower(email)) DO NOTHING;
INSERT INTO users (id, email) VALUES (4, 'B@X') ON CONFLICT (email) WHERE deleted_at IS NULL DO NOTHING;
INSERT INTO users (id, email) VALUES (4, 'c@x'), (5, 'C@x') ON CONFLICT (lower(email)) WHERE deleted_at IS NULL DO UPDATE SET code = 1;

-- A partial index serves only queries that imply its predicate.
SELECT id FROM users WHERE lower(email) = 'a@x';
SELECT id, email FROM users WHERE lower(email) = 'a@x' AND deleted_at IS NULL;
SELECT id FROM users WHERE lower(email) IN ('a@x', 'b@x') AND deleted_at IS NULL ORDER BY email DESC;
SELECT count(*), min(code) FROM users WHERE deleted_at IS NULL;
SELECT id, code FROM users WHERE details ->> 'k' >= 'a' ORDER BY code;
SELECT a.id, b.id FROM users a LEFT JOIN users b ON lower(b.email) = a.email AND b.deleted_at IS NULL;

INSERT INTO users (id, email) VALUES (4, 'B@X') ON CONFLICT DO NOTHING;
INSERT INTO users AS u (id, email) VALUES (4, 'B@X') ON CONFLICT (lower(u.email)) WHERE u.deleted_at IS NULL DO NOTHING;
INSERT INTO users (id, email, deleted_at) VALUES (4, 'B@X', '2024-02-01'), (5, 'b@X', '2024-02-01'), (6, 'b@X', NULL) ON CONFLICT (lower(email)) WHERE deleted_at IS NULL DO UPDATE SET code = 7 RETURNING id, code;
UPDATE users SET deleted_at = '2024-03-01' WHERE lower(email) = 'a@x' AND deleted_at IS NULL;
UPDATE users SET deleted_at = NULL WHERE id = 2;
UPDATE users SET code = code + 10 WHERE code + id > 0;
UPDATE users SET id = id + 100 WHERE id = 3;
DELETE FROM users WHERE id = 1;
SELECT id, code FROM users WHERE code + id > 0;
SELECT id FROM users WHERE lower(email) > '' AND deleted_at IS NULL;

-- Schema changes.
ALTER TABLE users DROP padding;
ALTER TABLE users RENAME email TO address;
ALTER TABLE users ALTER code TYPE numeric;
UPDATE users SET code = code + 0.5, address = address || 'y';
SELECT id FROM users WHERE code + id = 13.5;
SELECT id FROM users WHERE lower(address) = 'b@xy' AND deleted_at IS NULL;
CREATE UNIQUE INDEX partial_code ON users (code) WHERE code > 0;

-- errors
ALTER TABLE users ALTER code TYPE text;
CREATE TABLE orders (code numeric REFERENCES users (code));

ALTER TABLE users DROP deleted_at;
SELECT indexname FROM pg_indexes WHERE tablename = 'users';
INSERT INTO users (id, address) VALUES (7, 'b@xy');

-- An online build.
CREATE TABLE jobs AS SELECT n AS id, n % 3 = 0 AS is_open FROM generate_series(1, 3000) n;
CREATE UNIQUE INDEX ON jobs ((id / 3)) WHERE is_open;
SELECT count(*), sum(id) FROM jobs WHERE is_open AND id / 3 < 900;

-- errors
CREATE UNIQUE INDEX ON jobs ((id % 2999));
