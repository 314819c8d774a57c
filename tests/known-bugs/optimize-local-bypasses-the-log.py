"""OPTIMIZE LOCAL TABLE, which `mariadb-check --optimize --skip-write-binlog` sends too, rebuilds a table on the primary
alone.

It depends on timing.
"""

import threading

from lib import CONTROL, cases, run, wait

TABLE = "CREATE TABLE t (id INT PRIMARY KEY, memo TEXT)"


def beside_a_change(cluster):
    """Its new .frm gets into the digest of another session's change. That alarm is false."""
    cluster.sql(TABLE)
    done = threading.Event()

    def optimize():
        with cluster.connect() as session:
            while not done.is_set():
                run(session, f"OPTIMIZE {'' if CONTROL else 'LOCAL '}TABLE t")

    client = threading.Thread(target=optimize)
    client.start()
    wait(lambda: cluster.ask("CREATE OR REPLACE VIEW v AS SELECT 1") or cluster.alarms(), 6, 0)
    done.set()
    client.join()


def before_an_instant_change(cluster):
    """Only the primary gets rid of the hidden column of a dropped FULLTEXT index, and so only it can add a column instantly."""
    cluster.script(
        TABLE,
        "ALTER TABLE t ADD FULLTEXT words (memo)",
        "ALTER TABLE t DROP INDEX words",
        f"OPTIMIZE {'' if CONTROL else 'LOCAL '}TABLE t",
        "ALTER TABLE t ADD b INT, ALGORITHM = INSTANT",
    )


cases(beside_a_change, before_an_instant_change)
