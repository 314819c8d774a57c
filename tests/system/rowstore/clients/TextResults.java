import java.sql.*;

/** Checks that Synod's functions give text in Connector/J. Arguments: port, user, password, database. */
public class TextResults {
  public static void main(String[] args) throws Exception {
    String url = "jdbc:mariadb://127.0.0.1:%s/%s?user=%s&password=%s".formatted(args[0], args[3], args[1], args[2]);
    for (boolean isPreparedOnServer : new boolean[] {false, true}) {
      try (Connection connection = DriverManager.getConnection(url + "&useServerPrepStmts=" + isPreparedOnServer)) {
        ResultSet first = connection.prepareStatement("SELECT synod_role(), synod_txn_id()").executeQuery();
        first.next();
        String role = (String) first.getObject(1);
        String id = (String) first.getObject(2);
        connection.createStatement().execute("INSERT INTO pymysql VALUES (synod_txn_id())");

        PreparedStatement lookup = connection.prepareStatement("SELECT synod_txn_status(?)");
        lookup.setString(1, id);
        ResultSet second = lookup.executeQuery();
        second.next();
        System.out.println(role + " " + (String) second.getObject(1));
      }
    }
  }
}
