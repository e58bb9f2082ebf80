import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.*;
import org.postgresql.PGConnection;

/** Exercises the JDBC driver on the tables of conftest.py, with the PG* environment variables. */
public class JdbcTest {
  // The driver prepares a statement on its fifth execution, and then asks for binary results.
  private static final int EXECUTION_COUNT = 7;

  public static void main(String[] arguments) throws Exception {
    Map<String, String> environment = System.getenv();
    String url = String.format("jdbc:postgresql://%s:%s/%s?targetServerType=primary",
        environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
    try (Connection connection = DriverManager.getConnection(
             url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
      testValues(connection);
      testMetadata(connection.getMetaData());
      connection.setAutoCommit(false);
      testBatches(connection);
      testCopyAndFetchSize(connection);
      testPoolOperations(connection);
    }
    System.out.println("passed");
  }

  private static void testValues(Connection connection) throws SQLException {
    List<Object> values = List.of(7, -9000000000L, 0.1, new BigDecimal("-12345.6700"), true,
        "Malm\u00f6", UUID.randomUUID(), LocalDate.of(1999, 12, 31),
        OffsetDateTime.parse("2024-02-29T01:02:03.456789Z"));
    for (Object value : values) {
      try (PreparedStatement statement = connection.prepareStatement("SELECT ?")) {
        for (int index = 0; index < EXECUTION_COUNT; ++index) {
          statement.setObject(1, value);
          ResultSet rows = statement.executeQuery();
          rows.next();
          expectEqual(value, rows.getObject(1, value.getClass()));
        }
      }
    }
    ResultSet rows = connection.createStatement().executeQuery("SELECT '{\"a\":1}'::jsonb");
    rows.next();
    expectEqual("{\"a\": 1}", rows.getObject(1).toString());
  }

  private static void testMetadata(DatabaseMetaData metadata) throws SQLException {
    expectRows("[parcels TABLE, heavy_parcels VIEW]",
        metadata.getTables(null, "public", "%parcels", new String[] {"TABLE", "VIEW"}),
        "TABLE_NAME", "TABLE_TYPE");
    expectRows("[id serial 10 NO, name varchar 20 NO]",
        metadata.getColumns(null, "public", "depots", "%"),
        "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "IS_NULLABLE");
    expectRows("[parcels_pkey id]", metadata.getPrimaryKeys(null, "public", "parcels"),
        "PK_NAME", "COLUMN_NAME");
    expectRows("[id A, depot_id A, scanned_at D]",
        metadata.getIndexInfo(null, "public", "parcels", false, true),
        "COLUMN_NAME", "ASC_OR_DESC");
    expectRows("[depot_id depots id]", metadata.getImportedKeys(null, "public", "parcels"),
        "FKCOLUMN_NAME", "PKTABLE_NAME", "PKCOLUMN_NAME");
    expectRows("[information_schema, pg_catalog, public]", metadata.getSchemas(), "TABLE_SCHEM");
  }

  private static void testBatches(Connection connection) throws SQLException {
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO parcels (weight) VALUES (?)", new String[] {"id"});
    for (int weight = 1; weight <= 1000; ++weight) {
      insert.setInt(1, weight);
      insert.addBatch();
    }
    expectEqual(1000, Arrays.stream(insert.executeBatch()).sum());
    expectEqual(1000, new HashSet<>(readRows(insert.getGeneratedKeys(), "id")).size());

    Savepoint savepoint = connection.setSavepoint();
    insert.setInt(1, -1);
    insert.addBatch();
    try {
      insert.executeBatch();
      throw new AssertionError("a negative weight was accepted");
    } catch (BatchUpdateException exception) {
      expectEqual("23514", exception.getSQLState());
    }
    connection.rollback(savepoint);
    connection.commit();
  }

  private static void testCopyAndFetchSize(Connection connection) throws Exception {
    expectEqual(2L, connection.unwrap(PGConnection.class).getCopyAPI().copyIn(
        "COPY parcels (weight) FROM STDIN", new StringReader("1\n2\n")));
    Statement statement = connection.createStatement();
    statement.setFetchSize(64);
    expectEqual(1002, readRows(statement.executeQuery("SELECT id FROM parcels"), "id").size());
    connection.commit();
  }

  // The calls that a connection pool makes on checkout and return.
  private static void testPoolOperations(Connection connection) throws SQLException {
    connection.setAutoCommit(true);
    expectEqual(true, connection.isValid(60));
    expectEqual("public", connection.getSchema());
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    expectEqual(Connection.TRANSACTION_SERIALIZABLE, connection.getTransactionIsolation());
    connection.createStatement().execute("DISCARD ALL");
  }

  private static List<String> readRows(ResultSet rows, String... columns) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      StringJoiner line = new StringJoiner(" ");
      for (String column : columns) {
        line.add(rows.getString(column));
      }
      lines.add(line.toString());
    }
    return lines;
  }

  private static void expectRows(String expected, ResultSet rows, String... columns)
      throws SQLException {
    expectEqual(expected, readRows(rows, columns).toString());
  }

  private static void expectEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }
}
