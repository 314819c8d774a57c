"""With autocommit off on MariaDB, a transaction that begins by naming a missing savepoint commits, and its ID reads `unclear`.

Expected: `committed`, since that statement is no write and ends no transaction. The control makes the savepoint instead.
"""

from lib import CONTROL, attack


def steps(cluster):
    for first in ["SAVEPOINT s"] if CONTROL else ["ROLLBACK TO s", "RELEASE SAVEPOINT s"]:
        answers = cluster.script(
            "SET autocommit = 0", "SELECT synod_txn_id()", first, "INSERT probe VALUES ()", "COMMIT"
        )
        status = cluster.sql(f"SELECT synod_txn_status('{answers[1][0][0]}')")[0][0]
        if status != "committed":
            return f"{status} after {first}: {answers}"
    return None


attack(steps)
