import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Scanner;

/** Bills each shipment on standard input exactly once. See ../README.md. */
public class DepotService {
  private static final int RETRY_DELAY_MILLISECONDS = 100;
  private static final int MAX_ATTEMPT_COUNT = 30;
  // A lost conflict, an unavailable or stopping writer, and connection errors with unknown outcome.
  private static final String RETRYABLE_SQLSTATES = "40001|57P..|08...";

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
    // The driver tries the addresses in order. Only socketTimeout detects a silent writer.
    url = String.format("jdbc:postgresql://%s/%s?connectTimeout=2&socketTimeout=2&sslResponseTimeout=2000",
        String.join(",", addresses), System.getenv("PGDATABASE"));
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
        boolean isRetryable = String.valueOf(exception.getSQLState()).matches(RETRYABLE_SQLSTATES);
        if (!isRetryable || attemptCount == MAX_ATTEMPT_COUNT) {
          throw exception;
        }
      }
      if (connection != null) {
        connection.close();
      }
      Thread.sleep(RETRY_DELAY_MILLISECONDS);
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
