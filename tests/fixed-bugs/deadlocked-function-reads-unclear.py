"""On MariaDB, the ID of a function that got 1213 reads `unclear`, though its client has sent ROLLBACK.

`SELECT pay()` with autocommit on loses a deadlock. The client sends ROLLBACK, as the manual says, and the connection then
commits something else without an ID. Expected: `aborted`, the only answer that allows a retry.
In the control the same payment is a CALL inside a transaction.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, must, need, run, verdict, wait_for

ADD = "UPDATE account SET balance = balance + 1 WHERE id {}".format

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
    "INSERT account SELECT seq, 0 FROM seq_1_to_50",
    f"CREATE PROCEDURE move() BEGIN {ADD('= 1')}; {ADD('= 40')}; END",
    "CREATE FUNCTION pay() RETURNS INT BEGIN CALL move(); RETURN 1; END",
)
DIRTY = "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED", "SELECT balance FROM account WHERE id = 1"
with cluster.connect() as session, cluster.connect() as other, ThreadPoolExecutor() as pool:
    must(other, "BEGIN", ADD("> 20"))
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    paying = pool.submit(run, session, "BEGIN; CALL move(); COMMIT" if CONTROL else "SELECT pay()")
    wait_for("the first half of the payment", lambda: cluster.sql(*DIRTY) == ((1,),))
    must(other, ADD("= 1"), "ROLLBACK")
    need(paying.result() == 1213, "the payment lost no deadlock")
    must(session, "ROLLBACK", "BEGIN", ADD("= 7"), "COMMIT")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status != "aborted", f"a payment that got 1213 and a ROLLBACK reads {status}")
