import java.sql.*;
import java.time.LocalDate;

/** Uses the tables of `shop.sql` through Connector/J, as `mod.rs` describes. Arguments: port, user, password, database. */
public class Shop {
  public static void main(String[] args) throws Exception {
    String url = "jdbc:mariadb://127.0.0.1:%s/%s?user=%s&password=%s&useServerPrepStmts=true&useBulkStmts=true"
        .formatted(args[0], args[3], args[1], args[2]);
    System.out.println("ready");
    int number = 0;
    while (true) {
      try (Connection connection = DriverManager.getConnection(url)) {
        connection.setAutoCommit(false);
        do {
          serve(connection, number);
          connection.commit();
          number++;
        } while (System.in.available() == 0);
        break;
      } catch (SQLTransientException | SQLNonTransientConnectionException lost) {
        Thread.sleep(50);
      }
    }
    System.out.println(number);
  }

  static void serve(Connection connection, int number) throws SQLException {
    try (var join = connection.prepareStatement(
            "INSERT IGNORE INTO customers (email, born) VALUES (?, ?)", Statement.RETURN_GENERATED_KEYS);
        var order = connection.prepareStatement("INSERT INTO orders (customer_id, details) VALUES (?, ?)");
        var leave = connection.prepareStatement("DELETE FROM customers WHERE email = ?")) {
      join.setString(1, number + "@example.com");
      join.setObject(2, LocalDate.of(1815, 12, 10));
      if (join.executeUpdate() == 1) {
        ResultSet keys = join.getGeneratedKeys();
        keys.next();
        for (String item : new String[] {"tea", "cr\u00e8me"}) {
          order.setLong(1, keys.getLong(1));
          order.setString(2, "{\"item\": \"%s\"}".formatted(item));
          order.addBatch();
        }
        order.executeBatch();
      }
      if (number % 3 == 2) {
        leave.setString(1, (number - 1) + "@example.com");
        leave.executeUpdate();
      }
    }
  }
}
