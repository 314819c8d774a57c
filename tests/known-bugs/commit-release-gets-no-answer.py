"""COMMIT RELEASE commits, and closes the connection without an answer."""

from lib import CONTROL, attack, must, run


def check(cluster):
    session = cluster.connect()
    must(session, "CREATE TABLE t (id INT PRIMARY KEY)", "BEGIN", "INSERT t VALUES (1)")
    answer, rows = run(session, "COMMIT" if CONTROL else "COMMIT RELEASE"), cluster.ask("SELECT * FROM t")
    return (answer == ()) != bool(rows) and f"the answer was {answer}, and the table has {rows}"


attack(check)
