"""On PostgreSQL, a call that pgJDBC cuts reads `committed` if its first statement is parsed anew. Needs libpostgresql-jdbc-java and a JDK.

A client with default settings and autocommit on sends `UPDATE ...; INSERT ... RETURNING *` with a timestamp. From the sixth run on, the
driver puts a Sync between the two. In the eighth, the amount is a `Long` and no `Integer`, and the `INSERT` fails for a duplicate key.

Expected: `aborted` or `unclear`. Happens: `committed`, with the debit and without the payment. In the control the type stays.
"""

from lib import CONTROL, PORT, WORK, command, need, succeed, verdict, write
from pgcommits import start, status_of

write(
    f"{WORK}/Pay.java",
    """import java.sql.*;
class Pay { public static void main(String[] words) throws Exception {
    Connection session = DriverManager.getConnection(words[0], "u", "p");
    var pay = session.prepareStatement("UPDATE account SET balance = balance - ?; INSERT INTO payment VALUES (?, ?) RETURNING *");
    for (int run = 1; run <= 8; run++) {
        ResultSet id = session.createStatement().executeQuery("SELECT synod_txn_id()");
        id.next();
        if (run == 8 && words[1].equals("Long")) pay.setLong(1, 1); else pay.setInt(1, 1);
        pay.setInt(2, Math.min(run, 7));
        pay.setTimestamp(3, new Timestamp(0));
        try { pay.execute(); } catch (SQLException error) { System.out.println(error.getSQLState() + " " + id.getString(1)); }
    }
} }""",
)
cluster = start(members=1)
cluster.sql("CREATE TABLE payment (key int PRIMARY KEY, at timestamptz, memo text); SELECT 100 balance INTO account")
arguments = (f"jdbc:postgresql://127.0.0.1:{PORT}/d", "Integer" if CONTROL else "Long")
printed = succeed(command("java", "-cp", "/usr/share/java/postgresql.jar", "Pay.java", *arguments))
error, txn = printed.split()[-2:]
need(error == "23505", printed)
said = status_of(cluster, txn)
[(debits, payments)] = cluster.sql("SELECT 100 - balance, (SELECT count(*) FROM payment) FROM account")
verdict(said == "committed", f"the ID reads {said}, with {debits} debits and {payments} payments")
