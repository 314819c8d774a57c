"""On MariaDB, no request gets OK for work that was undone, however it is sent and whatever has stopped it.

Each session is an opening, a way to send a payment to two accounts, and a mishap at the second account. The rows alone judge:
if every answer was OK, both accounts have the money. After an error neither has, unless that is 1180 or a closed connection.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, must, need, run, verdict, wait
from wire import Wire, error_of

MOVE = "UPDATE account SET n = n + 1 WHERE id = ?"
BOTH = [(1,), (2,)]
STATEMENTS = [
    "DO pay()",
    "DO 1 + (SELECT pay())",
    "DO @x := nested()",
    "SELECT nested()",
    "SET @x = pay()",
    "DO pay(), shrugs()",
    "CALL takes(pay() + shrugs())",
    "CALL does()",
    "BEGIN NOT ATOMIC DO pay(); DO 0; END",
    "INSERT IGNORE paying VALUES ()",
    "UPDATE IGNORE account SET n = n + 1 WHERE id < 3",
]
WAYS = [("query", it) for it in (*STATEMENTS, "DO pay(); DO 0", "EXECUTE IMMEDIATE 'DO pay()'")]
WAYS += [("execute", it) for it in STATEMENTS[:3]]
WAYS += [
    ("query", "DELETE IGNORE a FROM account a JOIN seq_1_to_2 ON id = seq"),
    ("batch", MOVE, BOTH),
    ("batch", MOVE.replace("UPDATE", "UPDATE IGNORE"), BOTH),
    ("batch", MOVE + " /* compressed */", BOTH),
    ("batch", "DELETE FROM account WHERE id = ?", BOTH),
    ("batch", "DELETE FROM account WHERE id = ? RETURNING id", BOTH),
    ("batch", "INSERT account VALUES (?, 0) ON DUPLICATE KEY UPDATE n = n + 1", BOTH),
]
REFUSE = "FOR EACH ROW IF OLD.id = @refused THEN SIGNAL SQLSTATE '45000'; END IF"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE account (id INT PRIMARY KEY, n INT); CREATE TABLE paying (id SERIAL PRIMARY KEY)",
    "CREATE TABLE ballast (id INT PRIMARY KEY)",
    f"CREATE FUNCTION pay() RETURNS INT BEGIN {MOVE.replace('?', '1')}; {MOVE.replace('?', '2')}; RETURN 1; END",
    "CREATE FUNCTION nested() RETURNS INT BEGIN DO pay(); RETURN 1; END",
    "CREATE FUNCTION shrugs() RETURNS INT BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION DO 0; RETURN 1; END",
    "CREATE PROCEDURE does() DO pay()",
    "CREATE PROCEDURE takes(n INT) DO 0",
    "CREATE TRIGGER pays BEFORE INSERT ON paying FOR EACH ROW DO pay()",
    f"CREATE TRIGGER updates BEFORE UPDATE ON account {REFUSE}",
    f"CREATE TRIGGER deletes BEFORE DELETE ON account {REFUSE}",
)
admin, owner, threads = cluster.connect(), cluster.connect(user=None), ThreadPoolExecutor()


def is_waiting():
    return must(owner, "SHOW STATUS LIKE 'Innodb_row_lock_current_waits'")[0][1] != "0"


def play(opening, way, mishap):
    """The error with which the session has ended, if any, and how many of the accounts have changed."""
    must(admin, "REPLACE account VALUES (1, 0), (2, 0)")
    client = Wire(cluster.port + 1, compress="compressed" in way[1])
    setting = {"signal": "SET @refused = 2", "timeout": "SET innodb_lock_wait_timeout = 0"}.get(mishap, "DO 0")
    need(not error_of(client.query(f"{setting}; {opening}")), "the opening has failed")
    with cluster.connect() as other:
        if mishap not in ("none", "signal"):
            # InnoDB gives up the smaller transaction of a deadlock.
            must(
                other, "BEGIN; INSERT ballast SELECT * FROM seq_1_to_50; SELECT n FROM account WHERE id = 2 FOR UPDATE"
            )
        answer = threads.submit(getattr(client, way[0]), *way[1:])
        if mishap in ("deadlock", "kill", "change"):
            need(wait(lambda: answer.done() or is_waiting(), 60, 0.002), "the payment does not wait")
        if mishap == "deadlock":
            run(other, "SELECT n FROM account WHERE id = 1 FOR UPDATE")
        elif mishap == "kill":
            must(admin, f"KILL QUERY {client.id}")
        elif mishap == "change":
            must(admin, "ALTER TABLE account COMMENT 'changed'")
        else:
            answer.result()
    error = error_of(answer.result()) or error_of(client.query("COMMIT"))
    client.query("ROLLBACK")
    client.close()
    return error, 2 - len(must(admin, "SELECT id FROM account WHERE n = 0 FOR UPDATE"))


wrong = []
mishaps = ("none", "signal", "timeout", "deadlock", "kill", "change")
sessions = list(itertools.product(("DO 0", "BEGIN", "SET autocommit = 0"), WAYS, mishaps))
for opening, way, mishap in sessions:
    error, changed = play(opening, way, mishap)
    allowed = (2,) if not error else (0, 1) if error in (1180, 2013) and opening == "DO 0" else (0,)
    # Only an answer that has begun, or is compressed, cannot be replaced.
    may_close = "compressed" in way[1] or "RETURNING" in way[1] or (way[0], mishap) == ("batch", "signal")
    if changed not in allowed or (mishap == "none" and error) or (error == 2013 and not may_close):
        wrong.append(f"{opening}, {way[:2]}, {mishap}: {error or 'OK'} with {changed} changed")
        print(wrong[-1])
verdict(wrong, f"{len(wrong)} of {len(sessions)} sessions were misled: {wrong}")
