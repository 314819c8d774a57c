"""No page that a PostgreSQL server has written is called stale, however its tables and indexes free pages and use them again.

Each kind of index gets rising keys, loses the old ones, and is vacuumed. Some inserts are undone, the table is cut and grows again,
and its sequence is set back. Each member reads all of those files from its disk after each round, and again after a crash.

Expected: no member gives up its rows. The control deletes nothing.
"""

from lib import CONTROL, verdict, wait_for
from pgmember import Members

INDEXES = ("btree (n)", "hash (n)", "brin (n)", "bloom (n)", "gin (a)", "gist (p)", "spgist (p)", "spgist (code)")
ROWS, ROUNDS = 3000, 30
READ_ALL = """SELECT sum(pg_prewarm(oid, 'read', fork)) FROM pg_class, unnest(ARRAY['main', 'vm', 'fsm']) fork
              WHERE relname LIKE 'orders%' AND pg_relation_size(oid, fork) > 0"""
c = Members().create()


def judge_alarms():
    if alarms := c.gave_up():
        verdict(True, f"sound members have given up their rows: {alarms}")


def run(*statements, **how):
    wait_for(statements[0], lambda: judge_alarms() or c.admin(*statements, "SELECT 1", **how), 90)


def read_all():
    wait_for("a checkpoint", lambda: judge_alarms() or not c.checkpoint_all(), 90)
    for member in c.members:
        run(READ_ALL, member=member)


run("CREATE EXTENSION IF NOT EXISTS bloom", "CREATE EXTENSION IF NOT EXISTS pg_prewarm")
run("CREATE TABLE IF NOT EXISTS orders (id serial, n int, a int[], p point, code text)")
run(*(f"CREATE INDEX ON orders USING {it}" for it in INDEXES))
for turn in range(ROUNDS):
    first = turn * ROWS
    insert = f"""INSERT INTO orders (n, a, p, code) SELECT n, ARRAY[n / 2000, n], point(n, n), lpad(n::text, 10, '0')
                 FROM generate_series({first}, {first + ROWS - 1}) n"""
    if not CONTROL:
        run(f"DELETE FROM orders WHERE n < {first if turn == ROUNDS - 3 else first - ROWS + 100}", "VACUUM orders")
    if turn >= ROUNDS - 5:
        run("BEGIN", insert, "ROLLBACK", "SELECT setval('orders_id_seq', 1)")
    run(insert)
    read_all()
for member in c.members:
    c.crash(member)
c.start(*c.members)
read_all()
judge_alarms()
verdict(False, f"no alarm in {ROUNDS} rounds under {len(INDEXES)} indexes")
