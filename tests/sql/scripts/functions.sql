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
SELECT 'É' ~* '[é]';
SELECT ('1 2'::int2vector::int2[])[0];
SELECT pg_advisory_lock(1);
SELECT has_schema_privilege('public', 'usage');
SELECT tstzrange(now(), now());

-- errors
SELECT no_such_function(1);
