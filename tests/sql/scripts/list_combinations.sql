-- Lists on several columns of one index, with too many combinations to search for each.
CREATE TABLE leg (a int, b int, c text, d int, PRIMARY KEY (a, b, c));
INSERT INTO leg SELECT n % 40, n * 7 % 300, n % 23, nullif(n % 11, 0)
  FROM generate_series(1, 900) AS n;
CREATE VIEW number AS SELECT generate_series(0, 400, 2) AS n UNION ALL SELECT NULL;
SELECT * FROM leg WHERE a IN (TABLE number) AND b IN (TABLE number) ORDER BY a, b, c;
SELECT * FROM leg WHERE a = ANY (ARRAY(TABLE number)) AND b = ANY (ARRAY(TABLE number))
  AND c = ANY (ARRAY(TABLE number)::text[]) ORDER BY a DESC, b DESC, c DESC;
SELECT * FROM leg WHERE a IN (TABLE number) AND b IN (SELECT n * 3::bigint FROM number)
  AND c > '2';
CREATE INDEX ON leg (b DESC, d DESC, lower(c));
SELECT b, d FROM leg WHERE b = ANY (ARRAY(TABLE number)) AND d = ANY (ARRAY(TABLE number))
  ORDER BY b DESC, d DESC;
SELECT * FROM leg WHERE b = ANY (ARRAY(TABLE number)) AND d = ANY (ARRAY(TABLE number))
  AND lower(c) IN ('1', '12', '5');
