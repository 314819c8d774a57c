"""On PostgreSQL, one call of pgJDBC reads `aborted` though it has paid, if its first write changes no row. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings and autocommit on takes an ID, and sends one `execute()` of `DELETE ...; INSERT ... RETURNING *` with a
timestamp. From its sixth run on, the driver puts a Sync between the two, which its client cannot see.
In `simple` the call is an `executeBatch()` of the two with `preferQueryMode=simple`.

Expected: `unclear` or `committed`. Happens: `aborted`, which allows a retry. In the control the `DELETE` finds a row.

More cases: simple
"""

import sys

from lib import CONTROL, PORT, WORK, command, need, succeed, verdict, write
from pgcommits import start, status_of

write(
    f"{WORK}/Pay.java",
    """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    for (int key = 1; key <= 8; key++) {
        Statement plain = session.createStatement();
        ResultSet id = plain.executeQuery("SELECT synod_txn_id()");
        id.next();
        System.out.println("ID " + id.getString(1));
        if (words[0].endsWith("simple")) {
            plain.addBatch("DELETE FROM hold WHERE key = " + key);
            plain.addBatch("INSERT INTO payment VALUES (" + key + ")");
            plain.executeBatch();
            continue;
        }
        String sql = "DELETE FROM hold WHERE key = ?; INSERT INTO payment VALUES (?, ?) RETURNING *";
        try (var pay = session.prepareStatement(sql)) {
            pay.setInt(1, key);
            pay.setInt(2, key);
            pay.setTimestamp(3, new Timestamp(0));
            pay.execute();
        }
    }
} }""",
)
cluster = start(members=1)
cluster.sql(
    "CREATE TABLE payment (key int, at timestamptz, memo text)",
    f"CREATE TABLE hold AS SELECT generate_series(1, 8) AS key WHERE {CONTROL}",
)
url = f"jdbc:postgresql://127.0.0.1:{PORT}/d" + "?preferQueryMode=simple" * ("simple" in sys.argv)
lines = succeed(command("java", "-cp", "/usr/share/java/postgresql.jar", "Pay.java", url)).splitlines()
said = [status_of(cluster, line[3:]) for line in lines if line.startswith("ID ")]
need(len(cluster.sql("TABLE payment")) == len(said) == 8, "a payment is missing")
verdict("aborted" in said, f"eight payments that were made read {said}")
