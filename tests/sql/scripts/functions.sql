-- Duplicate keys in json.
SELECT '{"a": {"b": 1}, "a": {"c": 2}}'::json #> '{a,b}', '{"a": {"b": 1}, "a": {"b": 2}}'::json #>> '{a,b}';
SELECT '{"a": [1, 2], "a": [3]}'::json #> '{a,1}', '{"a": 1, "a": null}'::json ->> 'a';

-- Regular expressions whose match does not depend on the engine.
SELECT regexp_match('https://depot', '^(http|https)://(\w+)'), regexp_match('xb', '(?:(x)a|x(b))');
SELECT regexp_replace('<a><b>c', '<.*?>', '', 'g'), regexp_replace('ab', '(a|ab)(b?)', '<\&>');
SELECT 'aaabbb' ~ 'a+?b+', regexp_like('ab', '(a|ab)(b?)'), 'É' ~ '[é]';

-- unsupported
SELECT regexp_match('ab', '(a|ab)(b?)');
SELECT regexp_replace('abc', '(a|ab)(b?c)', '\1');
SELECT regexp_match('aaabbb', 'a+?b+');
SELECT ('1 2'::int2vector::int2[])[0];
SELECT tstzrange(now(), now());

-- errors
SELECT no_such_function(1);

SELECT make_interval(), make_interval(1, 2), make_interval(days => 3, secs => 1.5), make_interval(1, mins := 2);

-- errors
SELECT make_interval(1, years => 2);
SELECT make_interval(minutes => 2);
SELECT make_interval(days => 1, 2);

-- Whole rows as JSON.
CREATE TABLE invoice (id int PRIMARY KEY, "a ""b" text, due date);
CREATE TABLE line (note text, invoice_id int NOT NULL, amount numeric(6, 2), tags text[], details jsonb);
INSERT INTO invoice VALUES (1, 'x', '2024-01-31'), (2, NULL, NULL) RETURNING row_to_json(invoice);
INSERT INTO line VALUES (NULL, 1, 1.5, '{a,b}', '{"k": 1}'), ('y', 1, 2, NULL, NULL);
SELECT row_to_json(i), to_json(i.*), to_jsonb(i), json_build_object('invoice', i), jsonb_build_array(i, 1) FROM invoice i;
SELECT to_jsonb(i), json_agg(l ORDER BY amount), jsonb_agg(l ORDER BY amount) FROM invoice i LEFT JOIN line l ON l.invoice_id = i.id GROUP BY i.id;
SELECT (SELECT json_agg(q) FROM (SELECT amount AS total FROM line WHERE invoice_id = id ORDER BY 1) q) FROM invoice;
SELECT to_json(amount) FROM line amount;
SELECT jsonb_agg(DISTINCT l) FROM line l;

-- unsupported
SELECT to_json(q) FROM invoice LEFT JOIN (SELECT 1 AS one) q ON false;
CREATE VIEW documents AS SELECT to_json(i) FROM invoice i;
ALTER TABLE invoice ADD CHECK (to_json(invoice) IS NOT NULL);

-- The alias of a function names its only column, also if that has a name of its own.
SELECT tag, value FROM jsonb_array_elements_text('["a", "b"]') tag;
SELECT item ->> 'n' FROM jsonb_array_elements('[{"n": 1}]') item;
SELECT g, to_json(g) FROM generate_series(1, 2) g (n);
CREATE VIEW tag_list AS SELECT tag FROM jsonb_array_elements_text('["a"]') tag;
TABLE tag_list;

-- Operands on both sides of each limit of 64-bit and 128-bit arithmetic.
WITH numbers (n) AS (
  SELECT (coefficient || 'e-' || scale)::numeric
  FROM unnest('{0, 1, -3, 8, 9999, -10000, 123456785, 9007199254740993, -999999999999999999,
                9223372036854775807}'::int8[]) coefficient, unnest('{0, 1, 2, 7, 18, 23}'::int[]) scale)
SELECT a.n / b.n, round(a.n / b.n, 3), round(a.n * b.n, 20), a.n - b.n, a.n::float8
FROM numbers a, numbers b WHERE b.n <> 0;
