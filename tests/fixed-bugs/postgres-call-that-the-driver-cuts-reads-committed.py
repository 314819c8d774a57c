"""On PostgreSQL, one `execute()` of pgJDBC reads `committed` though its payment is absent. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings and autocommit on takes an ID, and sends `UPDATE ...; INSERT ... RETURNING *` with a timestamp. From its
sixth run on, the driver puts a Sync between the two. The session is ended while the `INSERT` of the seventh run waits for a lock.

Expected: `aborted` or `unclear`. Happens: `committed`, with the debit and without the payment. In the control it is the third run.
"""

import re

from lib import CONTROL, PORT, WORK, read, spawn, verdict, wait_for, write
from pgcommits import start, status_of, waits_for_a_lock

write(
    f"{WORK}/Pay.java",
    """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    String sql = "UPDATE account SET balance = balance - 1; INSERT INTO payment VALUES (?, ?) RETURNING *";
    for (int key = 1; key <= 8; key++) {
        ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
        id.next();
        System.out.println("ID " + id.getString(1));
        try (var pay = session.prepareStatement(sql)) {
            pay.setInt(1, key);
            pay.setTimestamp(2, new Timestamp(0));
            pay.execute();
        }
    }
} }""",
)
cluster, key = start(members=1), 3 if CONTROL else 7
cluster.sql(
    "CREATE TABLE payment (key int PRIMARY KEY, at timestamptz, memo text)",
    "CREATE TABLE account AS SELECT 100 AS balance",
)
holder = cluster.connect()
holder.execute(f"BEGIN; INSERT INTO payment VALUES ({key})")
spawn("java.out", "java", "-cp", "/usr/share/java/postgresql.jar", "Pay.java", f"jdbc:postgresql://127.0.0.1:{PORT}/d")
wait_for("the payment to wait", lambda: waits_for_a_lock(cluster))
cluster.sql("SELECT pg_terminate_backend(pid, 30000) FROM pg_locks WHERE NOT granted")
holder.close()
said = status_of(cluster, re.findall(r"ID (\S+)", read(f"{WORK}/java.out"))[-1])
rows = cluster.sql(f"SELECT key FROM payment WHERE key = {key}")
verdict(said == "committed" and not rows, f"the ID reads {said}, and {len(rows)} such payments exist")
