"""On PostgreSQL, the ID of a pgJDBC batch reads `committed` though most of the batch is missing. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings takes an ID, and sends one `executeBatch()` of 1,000 payments with autocommit on.
The primary crashes while payment 900 waits for a lock.

Expected: `aborted` and no payment, `committed` and all, or `unclear`.
Happens: `committed`, with a part of them. The driver has put a Sync of its own after each 255 or so.
The control sends the batch inside a transaction.
"""

from pgcommits import judge_a_crash_in_a_batch

PAY = """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    session.setAutoCommit(words[1].equals("False"));
    ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
    id.next();
    System.out.println("ID " + id.getString(1));
    PreparedStatement pay = session.prepareStatement("INSERT INTO payment VALUES (?)");
    for (int key = 1; key <= 1000; key++) { pay.setInt(1, key); pay.addBatch(); }
    pay.executeBatch();
} }"""
judge_a_crash_in_a_batch(PAY, "key int PRIMARY KEY", held=900, payments=1000)
