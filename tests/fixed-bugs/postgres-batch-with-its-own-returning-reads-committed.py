"""On PostgreSQL, the ID of a pgJDBC batch with its own `RETURNING` reads `committed` though a part is missing. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings takes an ID, and sends one `executeBatch()` of 10 payments with autocommit on and
`RETURNING *`. The table has a `text` column, so the driver puts a Sync after each. The primary crashes while payment 6 waits for a lock.

Expected: `aborted` and no payment, `committed` and all, or `unclear`.
Happens: `committed`, with 5 of them.
The control has no `RETURNING`.
"""

from pgcommits import judge_a_crash_in_a_batch

PAY = """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
    id.next();
    System.out.println("ID " + id.getString(1));
    String returning = words[1].equals("False") ? " RETURNING *" : "";
    PreparedStatement pay = session.prepareStatement("INSERT INTO payment VALUES (?)" + returning);
    for (int key = 1; key <= 10; key++) { pay.setInt(1, key); pay.addBatch(); }
    pay.executeBatch();
} }"""
judge_a_crash_in_a_batch(PAY, "key int PRIMARY KEY, memo text", held=6, payments=10)
