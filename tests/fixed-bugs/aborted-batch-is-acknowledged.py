"""On MariaDB, a transaction that a schema change aborts during a prepared batch gets OK for the batch and for its COMMIT, and is lost.

A client sends BEGIN, inserts a payment, moves the money with one batch of two UPDATEs (COM_STMT_BULK_EXECUTE), and commits. The batch's
second row waits for a moment for another session's lock. A migration alters the table just then.

Expected: 1213 or a closed connection, or else the whole payment on every member. On a stock server the change waits.
What happens: every statement gets OK, and no member has any of the payment. With `control` the two UPDATEs are executed one by one.
The case `half` inserts the payment after the batch: it then commits alone. In the case `autocommit` the batch gets OK with only its
first row done. The case `jdbc` sends the batch with Connector/J and `useBulkStmts`.

More cases: half, autocommit, jdbc
"""

import sys
import threading

from lib import ACCOUNTS, CONTROL, WORK, Cluster, command, must, need, run, verdict, wait_for, write
from wire import Wire, error_of

MOVE = "UPDATE account SET balance = balance + ? WHERE id = ?"
JAVA = """
public class Pay {
    public static void main(String[] words) throws Exception {
        var session = java.sql.DriverManager.getConnection(words[0], "u", "p");
        session.setAutoCommit(false);
        session.createStatement().execute("INSERT INTO payment VALUES (1)");
        var move = session.prepareStatement(words[1]);
        for (int id = 1; id <= 2; id++) {
            move.setInt(1, id == 1 ? -50 : 50);
            move.setInt(2, id);
            move.addBatch();
        }
        var counts = java.util.Arrays.toString(move.executeBatch());
        session.commit();
        System.out.println("acknowledged " + counts);
    }
}
"""


def pay_with_jdbc():
    write(f"{WORK}/Pay.java", JAVA)
    url = f"jdbc:mariadb://127.0.0.1:{cluster.port}/d?useServerPrepStmts=true&useBulkStmts={str(not CONTROL).lower()}"
    said = command("java", "-cp", "/usr/share/java/mariadb-java-client.jar", "Pay.java", url, MOVE)[1]
    answers.append("OK" if said.startswith("acknowledged") else said[:150])


def pay():
    client, rows = Wire(cluster.port), [(-50, 1), (50, 2)]
    move = (
        [lambda row=row: client.execute(MOVE, *row) for row in rows] if CONTROL else [lambda: client.batch(MOVE, rows)]
    )
    begin, insert, commit = (
        [lambda it=it: client.query(it)] for it in ("BEGIN", "INSERT INTO payment VALUES (1)", "COMMIT")
    )
    body = move + insert if {"half", "autocommit"} & set(sys.argv) else insert + move
    for step in body if "autocommit" in sys.argv else begin + body + commit:
        answers.append(error_of(step()) or "OK")
        if answers[-1] != "OK":
            break
    client.close()


cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS, "CREATE TABLE payment (id INT PRIMARY KEY)")
other, answers = cluster.connect(), []
must(other, "BEGIN", "SELECT * FROM account WHERE id = 2 FOR UPDATE")
payer = threading.Thread(target=pay_with_jdbc if "jdbc" in sys.argv else pay)
payer.start()
dirty_read = "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; SELECT 1 FROM account WHERE balance = 50"
wait_for("the first row of the batch", lambda: cluster.sql(dirty_read))
threading.Timer(2, run, (other, "ROLLBACK")).start()
cluster.ask("ALTER TABLE account ADD COLUMN note INT")
payer.join()
need(answers, "the client has not run")
state = "SELECT (SELECT COUNT(*) FROM payment), GROUP_CONCAT(balance ORDER BY id) FROM account"
found = {cluster.sql(state, member=member)[0] for member in cluster.members}
verdict(
    set(answers) == {"OK"} and found != {(1, "50,150,100")},
    f"the client got {answers}; payments and balances on the members: {found}",
)
