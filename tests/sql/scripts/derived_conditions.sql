CREATE TABLE item (id integer PRIMARY KEY, code integer, is_open boolean, label text);
CREATE INDEX ON item (code);
CREATE INDEX ON item (is_open, code);
INSERT INTO item SELECT n, nullif(n % 9, 0), nullif(n % 3, 0) = 1, nullif('L' || n % 7, 'L0')
FROM generate_series(1, 40) n;
SELECT id FROM item WHERE is_open ORDER BY code, id;
SELECT id FROM item WHERE NOT is_open AND code > 3 ORDER BY is_open DESC, id;
SELECT id FROM item WHERE is_open AND NOT is_open;
SELECT id FROM item WHERE NOT is_open OR id = 3 ORDER BY id;
SELECT id FROM item WHERE code = coalesce(4, code) ORDER BY id;
SELECT id FROM item WHERE code = coalesce(NULL, code) ORDER BY id;
SELECT id FROM item WHERE coalesce(6, id) < code ORDER BY id;
SELECT id, code = ANY (ARRAY(SELECT 9 - id FROM item WHERE id < 5)),
       code <> ALL (ARRAY(SELECT 9 - id FROM item WHERE id < 5)),
       code = ANY (ARRAY(SELECT code FROM item WHERE id BETWEEN 8 AND 11)),
       code <> ALL (ARRAY(SELECT code FROM item WHERE id BETWEEN 8 AND 11)),
       code <> ALL (ARRAY(SELECT code FROM item WHERE id < 0)),
       code <> ALL ((SELECT NULL::integer[])::integer[]),
       label <> ALL (ARRAY['L5', 'L1']), code <> ALL (ARRAY[7, NULL, 2])
FROM item ORDER BY id;
SELECT id FROM item WHERE id BETWEEN 1 AND 3 OR id BETWEEN 2 AND 5 OR code BETWEEN 7 AND 8
  OR id BETWEEN 9 AND 8 OR id BETWEEN 20 AND 21 OR id BETWEEN 39 AND 50 OR id BETWEEN 1 AND NULL
ORDER BY id;
SELECT a.id, b.id FROM item a FULL JOIN item b ON b.id = a.code WHERE b.id > 6 ORDER BY 1, 2;
SELECT a.id, b.id FROM item a FULL JOIN item b ON b.id = a.code AND b.is_open WHERE a.id < 12 ORDER BY 1, 2;
SELECT a.id, b.id FROM item a FULL JOIN item b ON b.id = a.code WHERE a.id > 6 AND b.id > 2 ORDER BY 1, 2;
SELECT code, a.id, b.id FROM item a FULL JOIN item b USING (code) WHERE b.id IN (8, 9) ORDER BY 2, 3;
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id DESC) n, count(*) OVER () c FROM item) s
WHERE n <= 3 ORDER BY id;
SELECT * FROM (SELECT id, row_number() OVER w n, lead(id) OVER w FROM item WINDOW w AS (ORDER BY code, id)) s
WHERE n BETWEEN 4 AND 9 AND id > 10 ORDER BY id;
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) n FROM item) s WHERE n = 7;
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) n FROM item) s WHERE n < -1;
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) n FROM item) s WHERE n <> 2 ORDER BY id;
