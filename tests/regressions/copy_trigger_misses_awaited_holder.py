"""Under `wait`, a COPY trigger's read in a rolled-back block misses the holder that it waited for.

Two transactions insert and delete one key as a mutex, and both store number 1.
With --control, the block raises no exception.
"""
import concurrent.futures

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE mutexes (id int PRIMARY KEY);
CREATE TABLE invoices (id bigserial PRIMARY KEY, number int);
CREATE FUNCTION assign_number() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO mutexes VALUES (1);
  DELETE FROM mutexes WHERE id = 1;
  BEGIN
    SELECT coalesce(max(number), 0) + 1 INTO NEW.number FROM invoices;
    PERFORM 1 / {divisor};
  EXCEPTION WHEN division_by_zero THEN NULL;
  END;
  RETURN NEW;
END $$;
CREATE TRIGGER assign_number BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION assign_number()
"""


def copy_invoice(connection):
    try:
        with connection.transaction():
            with connection.cursor().copy("COPY invoices (number) FROM STDIN") as copy:
                copy.write_row((0,))
    except psycopg.errors.SerializationFailure:
        print("the COPY got 40001")


def check_schedule(holder, waiter, is_control):
    holder.execute(SCHEMA.format(divisor=int(is_control)))
    holder.execute("BEGIN")
    holder.execute("INSERT INTO invoices DEFAULT VALUES")
    future = concurrent.futures.ThreadPoolExecutor().submit(copy_invoice, waiter)
    if concurrent.futures.wait([future], 0.5).done:
        raise RuntimeError("expected the COPY to wait for the mutex")
    holder.execute("COMMIT")
    future.result(30)
    with holder.transaction():
        numbers = [row[0] for row in holder.execute("SELECT number FROM invoices ORDER BY 1")]
    if numbers not in ([1], [1, 2]):
        raise BugFound(f"expected the numbers [1, 2], or [1] and 40001, got {numbers}")


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2, "--cache-mb", 64) as cluster:
        settings = "-c quorate.on_conflict=wait"
        check_schedule(
            *(cluster.open_connection(index, options=settings) for index in range(2)),
            options.control,
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
