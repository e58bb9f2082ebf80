CREATE TABLE depot (id int PRIMARY KEY);
INSERT INTO depot VALUES (1), (2);
CREATE TABLE stock (id int PRIMARY KEY, amount int NOT NULL DEFAULT 0 CHECK (amount < 1000), note text DEFAULT 'new', depot_id int REFERENCES depot, doubled int GENERATED ALWAYS AS (amount * 2) STORED);
CREATE INDEX ON stock (amount);
CREATE TABLE delta (id int, change int);
INSERT INTO stock (id, amount) VALUES (1, 10), (2, 20), (3, 30), (4, 40);
INSERT INTO delta VALUES (1, 5), (2, -20), (3, 0), (5, 50), (6, -1), (NULL, 0);

MERGE INTO stock s USING delta d ON s.id = d.id
  WHEN MATCHED AND d.change = 0 THEN DO NOTHING
  WHEN MATCHED AND s.amount + d.change = 0 THEN DELETE
  WHEN MATCHED THEN UPDATE SET amount = s.amount + d.change
  WHEN NOT MATCHED AND change > 0 THEN INSERT (id, amount) VALUES (id, change)
  WHEN NOT MATCHED THEN DO NOTHING;
SELECT * FROM stock ORDER BY id;
SELECT id FROM stock WHERE amount = 15;

-- Sources.
MERGE INTO stock USING (VALUES (1, 'a'), (7, 'b')) v (k, label) ON id = k
  WHEN MATCHED THEN UPDATE SET note = label WHEN NOT MATCHED THEN INSERT VALUES (k, DEFAULT, label);
MERGE INTO stock USING generate_series(7, 9) g ON id = g WHEN NOT MATCHED THEN INSERT (id) VALUES (g);
MERGE INTO stock s USING (delta JOIN depot USING (id)) ON s.id = depot.id WHEN MATCHED THEN UPDATE SET depot_id = depot.id;
WITH totals AS (SELECT id % 2 + 8 AS id, sum(amount) AS total FROM stock GROUP BY 1)
MERGE INTO stock USING totals ON stock.id = totals.id WHEN MATCHED THEN UPDATE SET (amount, note) = (total, DEFAULT);
WITH taken AS (DELETE FROM delta WHERE id = 6 RETURNING *)
MERGE INTO stock USING taken ON false WHEN NOT MATCHED THEN INSERT VALUES (taken.*);
MERGE INTO stock s USING (SELECT 4 AS id) v ON s.id = v.id AND s.amount > 0
  WHEN MATCHED AND EXISTS (SELECT FROM depot WHERE id < s.id) THEN UPDATE SET (amount, note) = (SELECT count(*), max(id) FROM depot WHERE id < s.id);
MERGE INTO stock USING delta ON false WHEN MATCHED THEN DELETE;
SELECT * FROM stock ORDER BY id;

-- The statement does not see its own changes.
MERGE INTO stock t USING stock s ON t.id = s.id + 1
  WHEN MATCHED THEN UPDATE SET amount = s.amount
  WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (s.id + 1, (SELECT count(*) FROM stock));
MERGE INTO stock t USING (VALUES (1), (101)) s (id) ON t.id = s.id
  WHEN MATCHED THEN UPDATE SET id = t.id + 100 WHEN NOT MATCHED THEN INSERT VALUES (s.id + 100);
MERGE INTO stock t USING delta s ON t.id = s.id
  WHEN MATCHED AND s.id = 3 THEN UPDATE SET note = 'three' WHEN MATCHED THEN UPDATE SET amount = 1;
SELECT * FROM stock ORDER BY id;

-- Several source rows may match if at most one changes the row.
MERGE INTO stock USING (VALUES (3, true), (3, false)) v (k, applies) ON id = k WHEN MATCHED AND applies THEN UPDATE SET amount = 3;
-- errors
MERGE INTO stock USING (VALUES (3), (3)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET amount = 4;
MERGE INTO stock USING (VALUES (3, true), (3, false)) v (k, b) ON id = k WHEN MATCHED AND b THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 4;
MERGE INTO stock USING (VALUES (50), (50)) v (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k);
MERGE INTO stock USING (VALUES (3)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET amount = 1000;
MERGE INTO stock USING (VALUES (3)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET amount = NULL;
MERGE INTO stock USING (VALUES (3)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET depot_id = 9;
MERGE INTO stock USING (VALUES (3)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET doubled = 9;
MERGE INTO depot USING (VALUES (1)) v (k) ON id = k WHEN MATCHED THEN DELETE;
MERGE INTO stock USING delta ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;
MERGE INTO stock USING delta ON true WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DELETE;
MERGE INTO stock USING stock ON true WHEN MATCHED THEN DELETE;
MERGE INTO stock USING delta ON id = 1 WHEN MATCHED THEN DELETE;
MERGE INTO stock USING delta ON true WHEN NOT MATCHED THEN INSERT VALUES (amount);
MERGE INTO stock USING delta ON true WHEN NOT MATCHED AND stock.id = 1 THEN DO NOTHING;
MERGE INTO stock USING delta ON true WHEN NOT MATCHED THEN INSERT VALUES (max(id));
MERGE INTO stock USING (SELECT stock.id) s ON true WHEN MATCHED THEN DELETE;
MERGE INTO missing USING delta ON true WHEN MATCHED THEN DELETE;
WITH m AS (MERGE INTO stock USING delta ON true WHEN MATCHED THEN DELETE) SELECT 1;
WITH RECURSIVE r AS (SELECT 1) MERGE INTO stock USING r ON true WHEN MATCHED THEN DELETE;
COPY (MERGE INTO stock USING delta ON true WHEN MATCHED THEN DELETE) TO STDOUT;

SELECT * FROM stock ORDER BY id;

-- describe
MERGE INTO stock USING (SELECT $1::int AS k) v ON id = k WHEN MATCHED AND amount > $2 THEN UPDATE SET note = $3 WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (k, $4);

BEGIN READ ONLY;
-- errors
MERGE INTO stock USING delta ON false WHEN MATCHED THEN DELETE;

ROLLBACK;

-- Triggers.
CREATE TABLE item (id int PRIMARY KEY, a int, b int);
CREATE TABLE history (position serial PRIMARY KEY, entry text);
INSERT INTO item VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0), (4, 0, 0);
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history (entry) VALUES (concat_ws(' ', TG_NAME, TG_OP, OLD, NEW)); IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; IF NEW.id = 4 THEN RETURN NULL; END IF; RETURN NEW; END $$;
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OF a OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE TRIGGER before_statement BEFORE INSERT OR UPDATE OR DELETE ON item EXECUTE FUNCTION record_change();
CREATE TRIGGER after_statement AFTER INSERT OR UPDATE OR DELETE ON item EXECUTE FUNCTION record_change();
MERGE INTO item USING generate_series(1, 5) g ON id = g
  WHEN MATCHED AND id = 1 THEN DELETE WHEN MATCHED AND id = 2 THEN UPDATE SET b = 1
  WHEN MATCHED THEN UPDATE SET a = 1 WHEN NOT MATCHED THEN INSERT VALUES (g);
SELECT entry FROM history ORDER BY position;
SELECT * FROM item ORDER BY id;

CREATE FUNCTION add_item(n int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE total int; BEGIN MERGE INTO item USING (SELECT) s ON id = n WHEN MATCHED THEN UPDATE SET a = a + n WHEN NOT MATCHED THEN INSERT VALUES (n, n); GET DIAGNOSTICS total = ROW_COUNT; RETURN total + FOUND::int; END $$;
SELECT add_item(2), add_item(4), add_item(9), add_item(9);
SELECT * FROM item ORDER BY id;
