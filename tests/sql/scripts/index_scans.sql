CREATE TABLE t (a integer, b bigint, c integer, d text, e numeric, PRIMARY KEY (a, b));
CREATE INDEX t_c ON t (c);
CREATE INDEX t_d_c ON t (d DESC, c NULLS FIRST);
CREATE UNIQUE INDEX t_e ON t (e);
INSERT INTO t SELECT n / 5, n % 5, nullif(n % 7, 3), nullif(chr(97 + n % 4), 'c'), nullif(n, 9) / 2.0
  FROM generate_series(0, 29) n;

SELECT * FROM t WHERE a = 1 AND b = 2;
SELECT * FROM t WHERE 2 = b AND 1::bigint = a AND c = 0;
SELECT * FROM t WHERE a = 1 AND a = 2;
SELECT * FROM t WHERE a = NULL;
SELECT * FROM t WHERE a = 5000000000;
SELECT * FROM t WHERE a < 5000000000 AND a > -5000000000;
SELECT * FROM t WHERE a = 1.5;
SELECT * FROM t WHERE a > 1.5 AND a <= 3::float8;
SELECT * FROM t WHERE a = 2 AND b > 1 AND b <= 3;
SELECT * FROM t WHERE a > 1 AND a > 3 AND 5 > a;
SELECT * FROM t WHERE a > 3 AND a < 2;
SELECT * FROM t WHERE a = b;
SELECT * FROM t WHERE c > 4;
SELECT * FROM t WHERE c < 2;
SELECT * FROM t WHERE c IS NULL;
SELECT * FROM t WHERE d >= 'b';
SELECT * FROM t WHERE d = 'a' AND c < 3;
SELECT * FROM t WHERE e = 2;
SELECT * FROM t WHERE e BETWEEN 1.25 AND 3;
SELECT a, b FROM t WHERE (a, b) > (4, 2) ORDER BY a, b;

-- Lists.
SELECT * FROM t WHERE a IN (3, 1, 3, NULL) ORDER BY a, b;
SELECT * FROM t WHERE a IN (3, 1) AND b IN (4, 0) ORDER BY a DESC, b DESC;
SELECT * FROM t WHERE a IN (3, 1) AND b >= 3 ORDER BY b, a;
SELECT d, c FROM t WHERE d IN ('a', 'd') ORDER BY d DESC, c NULLS FIRST;
SELECT d, c FROM t WHERE d IN ('a', 'd') ORDER BY d, c DESC NULLS LAST;
SELECT * FROM t WHERE a IN (SELECT c FROM t WHERE b = 0) AND b = 1 ORDER BY a;

-- Conditions that imply a list or a range.
SELECT * FROM t WHERE (a, b) IN ((1, 2), (3, 4), (1, 4), (NULL, 0)) ORDER BY a, b;
SELECT * FROM t WHERE a = 1 AND c = 0 OR 4 = a OR a = 2 AND b > 2;
SELECT * FROM t WHERE a = 1 OR c = 0;
CREATE TABLE words (word varchar(10) PRIMARY KEY, padded char(4) UNIQUE);
INSERT INTO words SELECT w, w FROM unnest(ARRAY['a', 'ab', 'abc', 'ab%', 'ac', 'b', 'aé', 'aéb', 'aê', '']) w;
SELECT word FROM words WHERE word LIKE 'ab%';
SELECT word FROM words WHERE word LIKE 'a_c';
SELECT word FROM words WHERE word LIKE 'ab\%';
SELECT word FROM words WHERE word LIKE 'aé%';
SELECT word FROM words WHERE word LIKE 'ab';
SELECT word FROM words WHERE word LIKE '%';
SELECT word FROM words WHERE word LIKE NULL;
SELECT word FROM words WHERE padded LIKE 'ab %';

-- Orders.
SELECT a, b FROM t ORDER BY a DESC, b DESC LIMIT 7;
SELECT a, b FROM t ORDER BY a DESC, b LIMIT 7;
SELECT a, b FROM t WHERE b = 2 ORDER BY b, a DESC;
SELECT c, a, b FROM t ORDER BY c, a, b LIMIT 28;
SELECT c, a, b FROM t ORDER BY c DESC, a DESC, b DESC LIMIT 8;
SELECT c FROM t ORDER BY c NULLS FIRST LIMIT 8;
SELECT c FROM t ORDER BY c DESC NULLS LAST LIMIT 8;
SELECT c FROM t WHERE c > 2 ORDER BY c DESC NULLS LAST LIMIT 3;
SELECT d, c FROM t ORDER BY d DESC, c LIMIT 12;
SELECT e, a FROM t ORDER BY e DESC, a LIMIT 3;
SELECT a, b FROM t ORDER BY d, e LIMIT 5 OFFSET 4;
SELECT a, b FROM t ORDER BY a + b DESC, 1 LIMIT 4;
SELECT a AS b, b AS a FROM t ORDER BY a, b DESC LIMIT 8;
SELECT a, b FROM t ORDER BY a, b OFFSET 27;
SELECT a, b FROM t ORDER BY a, b LIMIT NULL OFFSET 40;
SELECT a, b FROM t ORDER BY a, b FETCH FIRST 2 ROWS ONLY;
SELECT a FROM t LIMIT 0;
SELECT repeat('x', 20) || d || e AS long_key FROM t WHERE d > '' AND e > 0 ORDER BY 1 DESC LIMIT 9;

-- Extremes.
SELECT min(a), max(a), min(c), max(c), max(d), min(d), max(e) FROM t;
SELECT min(b), max(b) FROM t WHERE a = 2;
SELECT max(c) FROM t WHERE d = 'b' AND b <> 3;
SELECT min(a), max(c) FROM t WHERE a > 100;
SELECT max(a), count(*) FROM t;

-- Locking returns the same rows.
SELECT * FROM t WHERE c = 1 ORDER BY e LIMIT 2 FOR UPDATE;
SELECT x.a FROM t x JOIN t y ON x.c = y.a WHERE y.b = 0 FOR SHARE OF x FOR NO KEY UPDATE OF y NOWAIT;
SELECT * FROM (SELECT a, b FROM t) s WHERE a = 1 FOR KEY SHARE;

-- errors
SELECT a FROM t LIMIT -1;
SELECT a FROM t OFFSET -1;
SELECT a FROM t LIMIT a;
SELECT a FROM t LIMIT true;
SELECT a FROM t ORDER BY 2;
SELECT a FROM t ORDER BY 'a';
SELECT a AS x, b AS x FROM t ORDER BY x;
SELECT '{}'::json FROM t ORDER BY 1;
SELECT count(*) FROM t FOR UPDATE;
SELECT DISTINCT a FROM t FOR UPDATE;
SELECT a FROM t UNION SELECT a FROM t FOR UPDATE;
SELECT a FROM t FOR UPDATE OF missing;
SELECT x.a FROM t x LEFT JOIN t y ON x.c = y.a FOR UPDATE;
