-- Under the collation "C", only ASCII characters have case and classes.
CREATE TABLE words (id int PRIMARY KEY, body text);
INSERT INTO words VALUES (1, 'ÜB'), (2, 'üb');
CREATE INDEX ON words (lower(body));
CREATE UNIQUE INDEX ON words (upper(body COLLATE "C"));
SELECT lower('Ü' COLLATE "C"), lower('Ü') COLLATE "C", lower('Ü'::name), lower('Ü'::name COLLATE "default"),
       lower(('Ü' COLLATE "POSIX")::varchar(3) || 'Ä'), lower(length('a' COLLATE "C") || 'Ä');
SELECT id FROM words WHERE lower(body COLLATE "C") = 'üb';
SELECT id FROM words WHERE upper(body) = 'ÜB';
SELECT id, body ILIKE 'üb' COLLATE "C", body COLLATE "C" ~* ANY ('{ü}'), body COLLATE "C" ILIKE ANY (SELECT 'üb'),
       lower(CASE id + 1 WHEN 2 THEN body COLLATE "C" END), lower(coalesce(body, '' COLLATE "C")),
       lower((SELECT body COLLATE "C")), lower((ARRAY[body COLLATE "C"])[1]),
       lower(first_value(body COLLATE "C") OVER (ORDER BY id)), regexp_matches(body COLLATE "C", '\w')
  FROM words;
SELECT lower(min(body COLLATE "C")), lower(min(body)) FROM words;
SELECT lower(word) FROM (SELECT body || '' COLLATE "C" FROM words GROUP BY 1 ORDER BY 1 LIMIT 5) AS source (word);
WITH source (word) AS (SELECT body FROM words UNION SELECT 'Ä' COLLATE "C") SELECT lower(word) FROM source;
SELECT lower(word) FROM (VALUES ('Ä'), ('Ö' COLLATE "C")) AS source (word);
SELECT lower(word) FROM unnest(ARRAY['Ö' COLLATE "C"]) AS word;
CREATE VIEW folded AS SELECT body COLLATE "C" AS word, lower(body::name COLLATE "default") FROM words;
SELECT lower(word), lower FROM folded;

-- A column keeps its collation.
CREATE TABLE codes (code text COLLATE "C" CHECK (code !~ '^\w'), folded text GENERATED ALWAYS AS (lower(code)) STORED,
                    label text COLLATE "C");
CREATE UNIQUE INDEX ON codes (lower(label));
INSERT INTO codes (code, label) SELECT body, body FROM words RETURNING folded, upper(code);
SELECT code ILIKE 'üb', code ILIKE 'üb' COLLATE "default", lower(body || code) FROM codes JOIN words ON body = code;
SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'codes'::regclass AND attnum > 0;
SELECT column_name, collation_name FROM information_schema.columns WHERE table_name = 'codes';
CREATE TABLE copied_codes AS SELECT code, folded FROM codes;
SELECT lower(code), lower(folded) FROM copied_codes;
-- errors
ALTER TABLE codes ALTER label TYPE text;
ALTER TABLE codes ADD amount int COLLATE "C";

DROP VIEW folded;
ALTER TABLE words ALTER body TYPE text COLLATE "C" USING upper(body) || id;
SELECT id, body FROM words WHERE lower(body) = 'Üb2';
