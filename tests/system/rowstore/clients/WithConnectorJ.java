import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.sql.*;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import org.mariadb.jdbc.MariaDbPoolDataSource;

/** Uses Synod as a Java application would. Arguments: port, user, password, database, authority. */
public class WithConnectorJ {
  static final String AWKWARD = "na\u00efve 'quoted' \\ ?; \ud83e\udd80";

  public static void main(String[] args) throws Exception {
    String url = "jdbc:mariadb://127.0.0.1:%s/%s?user=%s&password=%s".formatted(args[0], args[3], args[1], args[2]);
    for (String tls : new String[] {"", "&useSsl=true&serverSslCert=" + args[4]}) {
      for (String prepared : new String[] {"&useServerPrepStmts=false", "&useServerPrepStmts=true"}) {
        try (Connection connection = DriverManager.getConnection(url + tls + prepared)) {
          expect(true, connection.isValid(60));
          expect(Connection.TRANSACTION_REPEATABLE_READ, connection.getTransactionIsolation());
          valuesComeBackAsTheyWent(connection);
          batchesCommitOrRollBack(connection);
          errorsHaveTheirNumbers(connection);
          connection.createStatement().execute("DROP TABLE t");
        }
      }
    }
    aPoolHandsOutCleanSessions(url);
    System.out.println("ok");
  }

  static void valuesComeBackAsTheyWent(Connection connection) throws SQLException {
    connection.createStatement().execute(
        "CREATE TABLE t (id INT PRIMARY KEY, big BIGINT, money DECIMAL(12,2), note VARCHAR(50), raw LONGBLOB)");
    byte[] raw = new byte[300_000];
    new Random(1).nextBytes(raw);
    PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?)");
    insert.setInt(1, -1);
    insert.setLong(2, Long.MIN_VALUE);
    insert.setBigDecimal(3, new BigDecimal("-12.5"));
    insert.setString(4, AWKWARD);
    insert.setBinaryStream(5, new ByteArrayInputStream(raw)); // As long data, if prepared on the server.
    expect(1, insert.executeUpdate());

    PreparedStatement select = connection.prepareStatement("SELECT id, big, money, note, raw, NULL FROM t WHERE id = ?");
    select.setShort(1, (short) -1);
    ResultSet row = select.executeQuery();
    expect(true, row.next());
    expect(-1, row.getObject("id"));
    expect(Long.MIN_VALUE, row.getObject("big"));
    expect(new BigDecimal("-12.50"), row.getObject("money"));
    expect(AWKWARD, row.getObject("note"));
    expect(true, Arrays.equals(raw, row.getBytes("raw")));
    expect(null, row.getObject(6));
    expect(50, row.getMetaData().getPrecision(4));
    expect(false, row.next());
  }

  static void batchesCommitOrRollBack(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    PreparedStatement insert = connection.prepareStatement("INSERT INTO t (id, big) VALUES (?, ?)");
    for (boolean keep : new boolean[] {false, true}) {
      for (int id = 1; id <= 500; id++) {
        insert.setInt(1, id);
        insert.setObject(2, id % 2 == 0 ? null : id);
        insert.addBatch();
      }
      expect(500, insert.executeBatch().length);
      if (keep) connection.commit();
      else connection.rollback();
      expect(keep ? 250L : 0L, number(connection, "SELECT COUNT(big) FROM t WHERE id > 0"));
    }
    connection.setAutoCommit(true);
  }

  static void errorsHaveTheirNumbers(Connection connection) {
    expect("1062 23000", errorOf(connection, "INSERT INTO t (id) VALUES (1)"));
    expect("1146 42S02", errorOf(connection, "SELECT * FROM missing"));
    expect("1064 42000", errorOf(connection, "SELEKT 1"));
  }

  static void aPoolHandsOutCleanSessions(String url) throws SQLException {
    try (var pool = new MariaDbPoolDataSource(url + "&maxPoolSize=1&useResetConnection=true")) {
      try (Connection careless = pool.getConnection()) {
        careless.createStatement().execute("CREATE TABLE t (id INT PRIMARY KEY)");
        careless.setAutoCommit(false);
        careless.createStatement().execute("INSERT INTO t VALUES (1)");
      }
      try (Connection next = pool.getConnection()) {
        expect(true, next.getAutoCommit());
        expect(0L, number(next, "SELECT COUNT(*) FROM t"));
      }
    }
  }

  static long number(Connection connection, String sql) throws SQLException {
    ResultSet row = connection.prepareStatement(sql).executeQuery();
    row.next();
    return row.getLong(1);
  }

  static String errorOf(Connection connection, String sql) {
    try {
      connection.prepareStatement(sql).execute();
      return "no error";
    } catch (SQLException error) {
      return error.getErrorCode() + " " + error.getSQLState();
    }
  }

  static void expect(Object wanted, Object got) {
    if (!Objects.equals(wanted, got)) throw new AssertionError("wanted " + wanted + ", got " + got);
  }
}
