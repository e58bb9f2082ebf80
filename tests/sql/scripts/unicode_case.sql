SHOW lc_ctype;
CREATE TABLE customer (id int PRIMARY KEY, email text);
CREATE UNIQUE INDEX ON customer (lower(email));
INSERT INTO customer VALUES (1, 'müller');
-- errors
INSERT INTO customer VALUES (2, 'MÜLLER');

SELECT id FROM customer WHERE lower(email) = lower('MÜLLER') AND email ILIKE 'MÜ_L%';

-- Every character of the planes that have case.
CREATE TABLE blocks AS
  SELECT g / 256 AS id, string_agg(chr(g), '' ORDER BY g) AS body FROM generate_series(1, 131071) g
  WHERE g NOT BETWEEN 55296 AND 57343 GROUP BY 1;
SELECT id, md5(lower(body)), md5(upper(body)), md5(initcap(body)), body ILIKE upper(body) FROM blocks;
SELECT name, id, md5(regexp_replace(body, '[^[:' || name || ':]]+', '', 'g'))
  FROM unnest('{alnum,alpha,ascii,blank,cntrl,digit,graph,lower,print,punct,space,upper,word,xdigit}'::text[]) name, blocks;

CREATE TABLE samples (body text);
INSERT INTO samples VALUES ('über Ärger'), ('ÜBER_ärger 12'), ('straße STRAẞE'), ('ΟΔΟΣ οδος οδοσ'),
  ('Привет, мир'), ('İi Iı'), (U&'\212A k K \017F s'), ('a—b 東京 ٣'), (U&'x\2003y\00A0z'), ('plain-text.'), ('');
CREATE TABLE patterns (pattern text);
INSERT INTO patterns VALUES ('ü'), ('Ä+r'), ('[äö]'), ('[^ä ]+'), ('[а-я]+'), ('σ'), ('ς'), ('Σ'), ('ß'), ('ẞ'), ('i'),
  ('İ'), ('ı'), ('k'), ('[j-t]'), (U&'\212A'), ('\w+'), ('\W'), ('[\w-]{2,255}'), ('[^\W\d]+'), ('\d'), ('\s'),
  ('[\S]+$'), ('[[:upper:]][[:lower:]]'), ('[^[:lower:]]'), ('\y'), ('\Y'), ('\yber\y'), ('\yärger\y'),
  ('(?i)ÜB'), ('\A..'), ('.\Z'), ('[]—-]'), ('\.'), ('x{'), ('');
SELECT body, lower(body), upper(body), initcap(body), body ILIKE '%ÄRGER%' FROM samples;
SELECT body, pattern, body ~ pattern, body ~* pattern, regexp_replace(body, pattern, '<\&>', 'g'),
       regexp_replace(body, pattern, '<\&>', 'gi'), regexp_split_to_array(body, pattern)
  FROM samples, patterns;
SELECT body, regexp_matches(body, '(\w)(\w*)( |,)', 'g'), substring(body FROM '\s(.)') FROM samples;

-- errors
SELECT 'ü' ~ '[ü';
SELECT 'ü' ~ '[ü-ä]';
SELECT 'ü' ~ '[a-\w]';
SELECT 'ü' ~ '[[:vowel:]]';
SELECT 'ü' ~ '[\y]';
SELECT 'ü' ~ 'ü\';

-- unsupported
SELECT body ~ ('\y' || body) FROM blocks WHERE id = 80;
