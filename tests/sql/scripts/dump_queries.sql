-- The expressions and relations that pg_dump reads.
SELECT ('_a'::name)[0], ('_a'::name)[2], ('_a'::name)[63], ('_a'::name)[64], ('_a'::name)[-1];
SELECT * FROM pg_options_to_table('{a=b=c,d}');
CREATE SEQUENCE positions START 5;
SELECT last_value, is_called, pg_sequence_last_value('positions') FROM positions;
SELECT nextval('positions');
SELECT last_value, is_called, pg_sequence_last_value('positions') FROM positions;
SELECT a.tableoid, b.tableoid FROM pg_am a LEFT JOIN pg_am b ON false WHERE a.amname = 'heap';

-- errors
SELECT tableoid, count(*) FROM pg_class;
