import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Scanner;

/** Bills each shipment on standard input exactly once. See ../README.md. */
public class DepotService {
  private static final int RETRY_DELAY_MILLISECONDS = 100;
  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final String LOST_CONFLICT_SQLSTATE = "40001";
  // An unavailable or stopping writer, and connection errors with unknown outcome.
  private static final String FAILOVER_SQLSTATES = "57P..|08...";
  // Only socketTimeout detects a writer that has stopped answering.
  private static final String TIMEOUTS = "connectTimeout=2&socketTimeout=2&sslResponseTimeout=2000";

  // One statement is a one-shot transaction. Repeating it has no effect, so it is safe to retry
  // even if an earlier attempt committed.
  private static final String BILL_SHIPMENT = """
      WITH charge AS (
          INSERT INTO charges VALUES (?, ?, ?) ON CONFLICT DO NOTHING RETURNING account_id, cents)
      UPDATE accounts SET billed_cents = billed_cents + charge.cents
      FROM charge WHERE id = charge.account_id""";

  private final String url;
  private Connection connection;

  private DepotService(String[] addresses) {
    // The driver tries the addresses in order.
    url = String.format("jdbc:postgresql://%s/%s?%s",
        String.join(",", addresses), System.getenv("PGDATABASE"), TIMEOUTS);
  }

  public static void main(String[] addresses) throws Exception {
    DepotService service = new DepotService(addresses);
    for (Scanner input = new Scanner(System.in); input.hasNext();) {
      String shipmentId = input.next();
      service.executeWithRetry(BILL_SHIPMENT, shipmentId, input.nextInt(), input.nextInt());
      System.out.println("billed " + shipmentId);
    }
  }

  private void executeWithRetry(String sql, Object... parameters) throws Exception {
    for (int attemptCount = 1;; ++attemptCount) {
      try {
        executeOnce(sql, parameters);
        return;
      } catch (SQLException exception) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw exception;
        }
        String sqlState = String.valueOf(exception.getSQLState());
        if (sqlState.matches(FAILOVER_SQLSTATES)) {
          disconnect();
          Thread.sleep(RETRY_DELAY_MILLISECONDS);
        } else if (!sqlState.equals(LOST_CONFLICT_SQLSTATE)) {
          throw exception;
        }
      }
    }
  }

  private void disconnect() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }

  private void executeOnce(String sql, Object[] parameters) throws SQLException {
    if (connection == null || connection.isClosed()) {
      connection =
          DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"));
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; ++index) {
        statement.setObject(index + 1, parameters[index]);
      }
      statement.executeUpdate();
    }
  }
}
