-- errors
SELECT uuid_generate_v4();
SELECT public.gen_random_uuid();
DROP EXTENSION pgcrypto;
CREATE EXTENSION pgcrypto SCHEMA missing;

CREATE SCHEMA tools;
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
CREATE EXTENSION pgcrypto WITH SCHEMA tools VERSION '1.3';
SELECT extname, extnamespace::regnamespace::text, extversion FROM pg_extension WHERE extname <> 'plpgsql';
SELECT name, default_version, installed_version FROM pg_available_extensions WHERE name IN ('pgcrypto', 'uuid-ossp');

SELECT uuid_nil(), uuid_ns_dns(), uuid_ns_url(), uuid_ns_oid(), uuid_ns_x500(),
       uuid_generate_v3(uuid_ns_url(), 'é'), public.uuid_generate_v5(uuid_ns_dns(), 'example.com');
SELECT substr(id::text, 15, 1), bool_and(substr(id::text, 20, 1) IN ('8', '9', 'a', 'b')), count(DISTINCT id)
FROM (SELECT unnest(ARRAY[uuid_generate_v1(), uuid_generate_v1mc(), uuid_generate_v4(), tools.gen_random_uuid()]) AS id FROM generate_series(1, 50)) s GROUP BY 1;
SELECT abs(('x0' || substr(id, 16, 3) || substr(id, 10, 4) || left(id, 8))::bit(64)::bigint / 10000000 - 12219292800 - extract(epoch FROM now())) < 3600
FROM (SELECT uuid_generate_v1()::text AS id) s;

CREATE TABLE accounts (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), name text, token bytea DEFAULT tools.gen_random_bytes(20));
SET search_path = tools, public;
CREATE INDEX by_hash ON accounts (digest(name, 'sha1'));
CREATE VIEW public.hashes AS SELECT digest(name, 'md5') FROM accounts;
SELECT digest('é', name), digest('\x00'::bytea, name), hmac('text', 'key', name), hmac(''::bytea, '', name)
FROM unnest('{md5,SHA1,sha224,sha256,sha384,sha512}'::text[]) name;
SELECT crypt('pässword', '$2a$04$abcdefghijklmnopqrstuu'), crypt('', '$1$salt'), crypt(repeat('x', 100), '$2a$05$abcdefghijklmnopqrstuu');
SELECT left(hash, 7), length(hash), crypt('right', hash) = hash, crypt('wrong', hash) = hash
FROM unnest(ARRAY[crypt('right', gen_salt('bf')), crypt('right', gen_salt('bf', 4))]) hash;
SELECT length(gen_salt('md5')), gen_salt('bf') = gen_salt('bf'), gen_random_bytes(16) = gen_random_bytes(16);

-- errors
SELECT digest('a', 'none');
SELECT gen_salt('bf', 3);
SELECT crypt('a', '$2a$04$short');
CREATE EXTENSION pgcrypto;

-- unsupported
SELECT gen_salt('des');
SELECT pgp_sym_encrypt('a', 'b');
CREATE EXTENSION hstore;

RESET search_path;
INSERT INTO accounts (name) VALUES ('a'), ('b') RETURNING length(token);
TABLE hashes;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'accounts'::regclass;

-- errors
SELECT digest('a', 'md5');
SELECT tools.uuid_nil();
DROP EXTENSION "uuid-ossp";
DROP SCHEMA tools;

DROP EXTENSION IF EXISTS missing, "uuid-ossp" CASCADE;
DROP SCHEMA tools CASCADE;
SELECT to_regclass('hashes')::text, to_regclass('by_hash')::text, (SELECT count(*) FROM pg_attrdef), (SELECT count(*) FROM pg_extension WHERE extname <> 'plpgsql');
