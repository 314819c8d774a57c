"""On PostgreSQL, the ID of a pgJDBC batch reads `committed` though most of the batch is missing. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings takes an ID, and sends one `executeBatch()` of 1,000 payments with autocommit on.
The primary crashes while payment 900 waits for a lock.

Expected: `aborted` and no payment, `committed` and all, or `unclear`.
Happens: `committed`, with a part of them. The driver has put a Sync of its own after each 255 or so.
The control sends the batch inside a transaction.
"""

import re

from lib import CONTROL, PORT, WORK, read, spawn, verdict, wait_for, write
from pgcommits import start, status_of, successor_of, waits_for_a_lock

write(
    f"{WORK}/Pay.java",
    """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    session.setAutoCommit(words[1].equals("False"));
    ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
    id.next();
    System.out.println("ID " + id.getString(1));
    PreparedStatement pay = session.prepareStatement("INSERT INTO payment VALUES (?)");
    for (int key = 1; key <= 1000; key++) { pay.setInt(1, key); pay.addBatch(); }
    pay.executeBatch();
} }""",
)
cluster = start()
cluster.sql("CREATE TABLE payment (key int PRIMARY KEY)")
old, holder = cluster.primary(), cluster.connect()
holder.execute("BEGIN; INSERT INTO payment VALUES (900)")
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
    dict(committed=1000, aborted=0).get(status, count) != count,
    f"the ID reads {status}, and {count} of 1000 payments exist",
)
