"""An unprepared JDBC query with a fetch size gets 0A000 while another connection adds a column.

Needs java and /usr/share/java/postgresql.jar. --control omits the fetch size.
"""
import argparse
import subprocess
from pathlib import Path

import psycopg
from harness import BugFound, run_reproduction, start_cluster

COLUMN_COUNT = 300
JAVA_PROGRAM = """
import java.sql.*;

public class ReportReader {
  public static void main(String[] arguments) throws Exception {
    Connection connection = DriverManager.getConnection(arguments[0]);
    connection.setAutoCommit(false);
    System.out.println("connected");
    while (System.in.available() == 0) {
      try (Statement statement = connection.createStatement()) {
        statement.setFetchSize(Integer.parseInt(arguments[1]));
        statement.executeQuery("SELECT * FROM parcels").next();
      } catch (SQLException error) {
        System.out.println(error.getSQLState());
      }
      connection.rollback();
    }
  }
}
"""


def collect_sqlstates(dsn: str, fetch_size: int, scratch_directory: Path) -> list[str]:
    connection = psycopg.connect(dsn, autocommit=True)
    connection.execute("CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels VALUES (1)")
    source_path = scratch_directory / "ReportReader.java"
    source_path.write_text(JAVA_PROGRAM)
    info = connection.info
    url = (
        f"jdbc:postgresql://{info.host}:{info.port}/{info.dbname}"
        f"?user={info.user}&password={info.password}&prepareThreshold=0"
    )
    command = ["java", "-cp", "/usr/share/java/postgresql.jar", source_path, url, str(fetch_size)]
    reader = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        if reader.stdout.readline() != "connected\n":
            raise RuntimeError("the JDBC client did not connect")
        for index in range(COLUMN_COUNT):
            connection.execute(f"ALTER TABLE parcels ADD COLUMN column_{index} int")
        return reader.communicate("stop\n", timeout=60)[0].split()
    finally:
        reader.kill()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        fetch_size = 0 if options.control else 100
        sqlstates = collect_sqlstates(cluster.dsns[0], fetch_size, options.scratch_directory)
        if sqlstates:
            raise BugFound(
                f"expected no error during {COLUMN_COUNT} ADD COLUMN statements, "
                f"got {len(sqlstates)} with SQLSTATEs {sorted(set(sqlstates))}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
