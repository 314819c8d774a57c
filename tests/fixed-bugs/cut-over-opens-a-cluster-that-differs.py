"""`synod cut-over` succeeds though a table has come to differ after it was compared. An ordinary account's statements do it.

Steps: while the comparison is past the tables `a` and `b`, the account `app` sends one of these to the old server.
  (none)      It swaps two temporary tables that hide `a` and `b`. The server logs that `RENAME`, so the cluster swaps the real ones.
  `alter`     Under `binlog_alter_two_phase`, it begins an `ALTER` that would reset a column, and kills it. The cluster runs it.
  `load`      It loads an empty table with `unique_checks` and `foreign_key_checks` off, and one statement fails. InnoDB undoes the
              earlier ones too, but the binlog keeps them.
Expected: the cluster opens "only if it is equal and whole" (D116).
With `control` the same is sent before the command starts, and it refuses.

More cases: alter, load
"""

import sys
import threading

from lib import CONTROL, must, need, run, verdict, wait, wait_for
from moving import THREE_TABLES, OldMariaDB, cut_over_around

old = OldMariaDB()
old.sql(
    *THREE_TABLES,
    "CREATE TABLE d.b LIKE d.a",
    "INSERT d.b VALUES (500)",
    "CREATE TABLE d.c (id INT PRIMARY KEY, balance INT DEFAULT 0)",
    f"INSERT d.c SELECT seq, 1 FROM d.seq_1_to_{200000 if ('alter' in sys.argv) else 1}",
)
cluster = old.adopt()
# A table that was defined in the last five seconds is compared again in any case.
wait_for(
    "the tables to age",
    lambda: old.sql(
        "SELECT MAX(create_time) < NOW() - INTERVAL 7 SECOND FROM information_schema.tables WHERE table_schema = 'd'"
    )[0][0],
)


def act():
    with old.login() as app:
        if "load" in sys.argv:
            must(app, "SET unique_checks = 0, foreign_key_checks = 0", "BEGIN", "INSERT a VALUES (1), (2)")
            need(run(app, "INSERT a VALUES (3), (1)") == 1062, "no duplicate")
            must(app, "INSERT a VALUES (4)", "COMMIT")
        elif "alter" in sys.argv:
            must(app, "SET binlog_alter_two_phase = 1")
            (
                change := threading.Thread(
                    target=run, args=(app, "ALTER TABLE c DROP balance, ADD balance INT DEFAULT 0, ALGORITHM = COPY")
                )
            ).start()
            need(
                wait(
                    lambda: old.sql("SELECT 1 FROM information_schema.processlist WHERE state LIKE 'copy to%'"),
                    10,
                    0.002,
                ),
                "no copy",
            )
            old.ask(f"KILL QUERY {app.thread_id()}")
            change.join()
        else:
            must(
                app,
                "CREATE TEMPORARY TABLE a (id INT)",
                "CREATE TEMPORARY TABLE b (id INT)",
                "RENAME TABLE a TO k, b TO a, k TO b",
            )


status, said = (act() or old.cut_over()) if CONTROL else cut_over_around(old, act)
ROWS = "SELECT (SELECT GROUP_CONCAT(id) FROM a), (SELECT GROUP_CONCAT(id) FROM b), (SELECT SUM(balance) FROM c)"
there, here = must(old.login("mover"), ROWS), cluster.sql(ROWS)
verdict(
    not status and here != there, f"the command exits with {status}; the old server has {there}, and the cluster {here}"
)
