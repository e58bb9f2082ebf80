-- Constraints are checked after all type changes of a statement.
CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes);
INSERT INTO nodes VALUES (1, NULL), (2, 1);
ALTER TABLE nodes ALTER id TYPE text, ALTER parent_id TYPE text;
SELECT * FROM nodes ORDER BY id;
CREATE TABLE ranges (low int, high int, CHECK (low <= high), UNIQUE (low, high));
INSERT INTO ranges VALUES (1, 2), (2, 2);
ALTER TABLE ranges ALTER low TYPE bigint USING low * 100, ALTER high TYPE bigint USING high * 100;

-- Each USING clause reads the original row.
ALTER TABLE ranges ALTER low TYPE int USING 0, ALTER high TYPE int USING low + high;
SELECT * FROM ranges ORDER BY high;

-- errors
ALTER TABLE ranges ALTER low TYPE int USING high, ALTER high TYPE int USING low;
ALTER TABLE ranges ALTER low TYPE bigint, ALTER low TYPE numeric;
ALTER TABLE nodes ALTER id TYPE int USING id::int + 5, ALTER parent_id TYPE int USING parent_id::int;
