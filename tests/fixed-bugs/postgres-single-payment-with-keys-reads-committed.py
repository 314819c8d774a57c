"""On PostgreSQL, a single pgJDBC payment that returns its keys reads `committed`, though a batch of them reads `unclear`.

Needs libpostgresql-jdbc-java and a JDK. The driver prepares the statement on the server from its fifth run on.
"""

from lib import PORT, WORK, command, succeed, verdict, write
from pgcommits import start, status_of

write(
    f"{WORK}/Pay.java",
    """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    for (int key = 1; key <= 10; key++) {
        ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
        id.next();
        System.out.println(id.getString(1));
        try (var pay = session.prepareStatement("INSERT INTO payment VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
            pay.setInt(1, key);
            pay.executeUpdate();
        }
    }
} }""",
)
cluster = start(members=1)
cluster.sql("CREATE TABLE payment (key int PRIMARY KEY, memo text)")
url = f"jdbc:postgresql://127.0.0.1:{PORT}/d"
ids = succeed(command("java", "-cp", "/usr/share/java/postgresql.jar", "Pay.java", url)).split()
said = [status_of(cluster, txn) for txn in ids]
verdict(said != ["committed"] * 10, f"ten payments read {said}")
