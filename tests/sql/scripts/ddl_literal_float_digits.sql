-- The extra_float_digits of the defining session does not round a stored literal.
CREATE TYPE reading AS (level float8, ratio real);
CREATE DOMAIN checked_reading AS reading;
CREATE TABLE probes (id int);
INSERT INTO probes VALUES (1);
SET extra_float_digits = -3;
CREATE TABLE samples (id int, plain reading DEFAULT '(0.12345678901234567,1.2345678)',
  list reading[] DEFAULT '{"(0.12345678901234567,1.2345678)"}',
  checked checked_reading DEFAULT '(0.12345678901234567,1.2345678)',
  CHECK (plain <> '(0.22345678901234567,1)'::reading));
CREATE VIEW baselines AS SELECT '(0.12345678901234567,1.2345678)'::reading AS baseline;
CREATE FUNCTION get_level(value reading DEFAULT '(0.12345678901234567,1)') RETURNS float8
  LANGUAGE sql AS 'SELECT (value).level';
ALTER TABLE probes ADD baseline reading DEFAULT '(0.12345678901234567,1.2345678)';
SELECT baseline::text FROM probes;
RESET extra_float_digits;
INSERT INTO samples (id) VALUES (1);
SELECT plain::text, list::text, checked::text FROM samples;
SELECT baseline::text FROM baselines;
SELECT baseline::text FROM probes;
SELECT get_level();

-- errors
INSERT INTO samples (plain) VALUES ('(0.22345678901234567,1)');
