"""An ID that is taken before a CALL reads `committed` for a handler's note that the payment has failed."""

from lib import CONTROL, attack, must, run


def check(cluster):
    session = cluster.connect()
    must(
        session,
        "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0))",
        f"INSERT t VALUES (1, {int(CONTROL)})",
        "CREATE PROCEDURE pay() BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; INSERT probe VALUES (); END; "
        "START TRANSACTION; UPDATE t SET n = n - 1; INSERT t VALUES (2, 1); COMMIT; END",
    )
    name = must(session, "SELECT synod_txn_id()")[0][0]
    run(session, "CALL pay()")
    paid, status = cluster.ask(f"SELECT COUNT(*), synod_txn_status('{name}') FROM t WHERE id = 2")[0]
    return status == "committed" and not paid and "the payment was rolled back, and its ID reads committed"


attack(check)
