"""A trigger on UPDATE OF a generated column fires for every UPDATE of its table.

The trigger posts an invoice's total to a ledger when the total is updated. An UPDATE of only the
status posts it again. PostgreSQL 15 fires the trigger only if the statement assigns a column that
the generation expression reads, or if the table has a BEFORE UPDATE row trigger.

--control names the base columns in UPDATE OF.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE invoices (id int PRIMARY KEY, net int, tax int, status text,
                           total int GENERATED ALWAYS AS (net + tax) STORED);
    CREATE TABLE ledger (invoice_id int, amount int);
    CREATE FUNCTION post_total() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
      INSERT INTO ledger VALUES (NEW.id, NEW.total);
      RETURN NULL;
    END $$;
    CREATE TRIGGER post_total AFTER UPDATE OF {columns} ON invoices
      FOR EACH ROW EXECUTE FUNCTION post_total();
    INSERT INTO invoices VALUES (1, 0, 0, 'draft')"""
UPDATES = (
    "UPDATE invoices SET net = 100, tax = 19",
    "UPDATE invoices SET status = 'sent'",
    "UPDATE invoices SET status = 'paid'",
)
# The column keeps its value when the row moves, and follows the trigger of a partition.
PARTITIONED_SCHEMA = """
    CREATE TABLE fees (id int, net int, note text, total int GENERATED ALWAYS AS (2 * net) STORED)
      PARTITION BY LIST (id);
    CREATE TABLE first_fees PARTITION OF fees FOR VALUES IN (1);
    CREATE TABLE second_fees PARTITION OF fees FOR VALUES IN (2);
    CREATE INDEX ON fees (total);
    CREATE FUNCTION raise_fee() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN NEW.net := NEW.net + 1; RETURN NEW; END $$;
    INSERT INTO fees VALUES (1, 5)"""
PARTITIONED_UPDATES = (
    ("UPDATE fees SET note = 'a'", 10),
    ("UPDATE fees SET id = 2", 10),
    ("UPDATE fees SET net = 6", 12),
    ("""CREATE TRIGGER raise_fee BEFORE INSERT ON first_fees
          FOR EACH ROW EXECUTE FUNCTION raise_fee();
        UPDATE fees SET id = 1""", 14),
    ("UPDATE fees SET id = 2", 14),
    ("""CREATE TRIGGER raise_fee BEFORE UPDATE ON second_fees
          FOR EACH ROW EXECUTE FUNCTION raise_fee();
        UPDATE fees SET note = 'b'""", 16),
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA.format(columns="net, tax" if options.control else "total"))
        for statement in UPDATES:
            connection.execute(statement)
        actual = connection.execute("SELECT * FROM ledger").fetchall()
        if actual != [(1, 119)]:
            raise BugFound(f"expected the ledger rows [(1, 119)], actual {actual}")
        connection.execute(PARTITIONED_SCHEMA)
        for statement, expected in PARTITIONED_UPDATES:
            cursor = connection.execute(statement + " RETURNING total")
            cursor.nextset()
            returned = cursor.fetchone()[0]
            stored = connection.execute("SELECT total FROM fees WHERE total > 0").fetchone()[0]
            if (returned, stored) != (expected, expected):
                raise BugFound(f"{statement}: expected {expected}, actual {returned} and {stored}")


run_reproduction(reproduce_bug)
