"""An ID outlives a transaction that wrote nothing, and then reads `committed` for the session's next one. And a failed
statement that is no transaction spends it, so that it reads `aborted` for the payment that follows.
"""

from lib import CONTROL, attack, must, run

PAY, DECLINED = "UPDATE t SET n = n + 1", "UPDATE t SET n = n - 999 WHERE n >= 999"
CASES = [
    ("aborted", ["ID", DECLINED, PAY]),
    ("aborted", ["BEGIN", "ID", DECLINED, "BEGIN", PAY, "COMMIT"]),
    ("aborted", ["SET autocommit = 0", "ID", "ROLLBACK", PAY, "COMMIT"]),
    ("aborted", ["SET autocommit = 0", "ID", DECLINED, "SET autocommit = 1", PAY]),
    ("committed", ["ID", "SET no_such_variable = 1", PAY]),
    ("committed", ["ID", "SHOW CREATE TABLE no_such_table", "BEGIN", PAY, "COMMIT"]),
]
CONTROLS = [("aborted", ["BEGIN", "ID", DECLINED, "COMMIT", PAY]), ("committed", ["ID", PAY])]


def check(cluster):
    must(cluster.connect(), "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT t VALUES (1, 0)")
    cases, wrong = CONTROLS if CONTROL else CASES, 0
    for due, steps in cases:
        with cluster.connect() as session:
            answers = [run(session, "SELECT synod_txn_id()" if step == "ID" else step) for step in steps]
        status = cluster.ask(f"SELECT synod_txn_status('{answers[steps.index('ID')][0][0]}')")[0][0]
        print(f"{status}, and should be {due}: {'; '.join(steps)}")
        wrong += status != due
    return wrong and f"{wrong} of {len(cases)} IDs spoke for the wrong transaction"


attack(check)
