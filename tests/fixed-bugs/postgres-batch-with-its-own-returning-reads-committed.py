"""On PostgreSQL, the ID of a pgJDBC batch with its own `RETURNING` reads `committed` though a part is missing. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings takes an ID, and sends one `executeBatch()` of 10 payments with autocommit on and
`RETURNING *`. The table has a `text` column, so the driver puts a Sync after each. The primary crashes while payment 6 waits for a lock.

Expected: `aborted` and no payment, `committed` and all, or `unclear`.
Happens: `committed`, with 5 of them.
The control has no `RETURNING`.
"""

from lib import *
from pgcommits import start, status_of, successor_of, waits_for_a_lock

write(
    f"{WORK}/Pay.java",
    """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
    id.next();
    System.out.println("ID " + id.getString(1));
    String returning = words[1].equals("False") ? " RETURNING *" : "";
    PreparedStatement pay = session.prepareStatement("INSERT INTO payment VALUES (?)" + returning);
    for (int key = 1; key <= 10; key++) { pay.setInt(1, key); pay.addBatch(); }
    pay.executeBatch();
} }""",
)
cluster = start()
cluster.sql("CREATE TABLE payment (key int PRIMARY KEY, memo text)")
old, holder = cluster.primary(), cluster.connect()
holder.execute("BEGIN; INSERT INTO payment VALUES (6)")
spawn(
    "java.out",
    "java",
    "-cp",
    "/usr/share/java/postgresql.jar",
    "Pay.java",
    f"jdbc:postgresql://127.0.0.1:{PORT}/d",
    CONTROL,
)
wait_for("the batch to wait", lambda: waits_for_a_lock(cluster))
cluster.crash(old)
new = successor_of(cluster, old)
status = status_of(cluster, re.search(r"ID (\S+)", read(f"{WORK}/java.out"))[1], new)
[(count,)] = cluster.sql("SELECT count(*) FROM payment", member=new)
verdict(
    dict(committed=10, aborted=0).get(status, count) != count,
    f"the ID reads {status}, and {count} of 10 payments exist",
)
