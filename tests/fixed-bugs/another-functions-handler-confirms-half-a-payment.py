"""On MariaDB `DO pay(), note()` says OK and commits half of the payment, if `pay` fails and `note` has a handler of its own.

`pay` times out at its second account, and has no handler. The server goes on to `note`, whose handler is meant for its own insert.
So it does in a `SELECT` or a `SET`, and on a stock server. With `control`, `note` has no handler.
"""

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, run, verdict

HANDLER = "" if CONTROL else "DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE notes (id SERIAL PRIMARY KEY)",
    """CREATE FUNCTION pay() RETURNS INT BEGIN UPDATE account SET balance = balance - 10 WHERE id = 1;
       UPDATE account SET balance = balance + 10 WHERE id = 2; RETURN 1; END""",
    f"CREATE FUNCTION note() RETURNS INT BEGIN {HANDLER} INSERT notes VALUES (); RETURN 1; END",
    f"""CREATE AGGREGATE FUNCTION tally(n INT) RETURNS INT BEGIN DECLARE CONTINUE HANDLER FOR NOT FOUND RETURN 1; {HANDLER}
        LOOP FETCH GROUP NEXT ROW; END LOOP; END""",
)
wrong = []
for statement in (
    "DO pay(), note()",
    "SET @a = pay(), @b = note()",
    "SELECT pay() + note()",
    "SELECT SUM(IF(seq = 2, pay(), 0)), tally(seq) FROM seq_1_to_3",
):
    cluster.sql("UPDATE account SET balance = 100")
    with cluster.connect() as holder, cluster.connect() as client:
        must(holder, "BEGIN", "SELECT * FROM account WHERE id = 2 FOR UPDATE")
        must(client, "SET innodb_lock_wait_timeout = 1")
        answer = run(client, statement)
    balances = [it for (it,) in cluster.sql("SELECT balance FROM account WHERE id < 3 ORDER BY id")]
    if balances != ([100, 100] if failed(answer) else [90, 110]):
        wrong.append(f"{statement}: {answer if failed(answer) else 'OK'}, with the balances {balances}")
verdict(wrong, wrong or "each statement failed, and changed nothing")
