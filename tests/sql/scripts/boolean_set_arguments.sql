CREATE TABLE t (id int);
INSERT INTO t VALUES (1), (2);

SELECT id IN (generate_series(1, 2), 7) FROM t;
SELECT generate_series(id, 2) IN (1, 7) FROM t;
SELECT id IN (generate_series(1, 2), 7, id + 1) FROM t;
SELECT generate_series(id, 2), id IN (id, 7), NOT id = 1 FROM t;
SELECT (SELECT 1 IN (generate_series(id, id), 7)) FROM t;

-- errors
SELECT id IN (generate_series(id, 2), 7) FROM t;
SELECT id NOT IN (generate_series(id, 2), 7, 8) FROM t;
SELECT id IN (generate_series(1, 2)) FROM t;
SELECT generate_series(1, 2) + 1 IN (id, 7, 8) FROM t;
SELECT (id, 1) IN ((generate_series(1, 2), 1), (7, 1)) FROM t;
SELECT NOT generate_series(1, 2) = 1;
SELECT id = 1 OR generate_series(1, 2) = 1 FROM t;
SELECT (generate_series(1, 2) = 1) IS TRUE;
