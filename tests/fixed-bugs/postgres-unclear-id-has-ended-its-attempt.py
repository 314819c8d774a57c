"""On PostgreSQL, a payment cannot commit once a lookup has said `unclear`, whatever step has made its ID so.

After each step, a payment is open as its ID is looked up, and must be aborted. It is then played again and commits first.
That lookup must leave the session alone, and any role must get its answer. Work under a new ID is spared for ten seconds.
"""

import itertools

from lib import need, verdict, wait_for
from pgcommits import Background, one, start

ID = "SELECT synod_txn_id()"
cluster = start(members=1)
root = cluster.superuser()
other = "host=127.0.0.1 port={} dbname=d user={user} password={password}".format(cluster.port, **root)
STEPS = [
    ["SELECT scratches()", "SELECT scratches()", "BEGIN"],
    ["CREATE TEMPORARY TABLE able (n int)", "INSERT INTO able VALUES (1)", "BEGIN"],
    ["SELECT looks()", ID, "SELECT looks()", ID, "BEGIN"],
    ["SELECT FROM payment FOR UPDATE", f"BEGIN; DELETE FROM payment WHERE false; {ID}"],
    [f"SELECT * FROM dblink('{other}', 'SELECT 1') AS it (n int)", "BEGIN"],
    ["BEGIN", f"SELECT * FROM dblink('{other}', 'SELECT 1') AS it (n int)"],
    ["BEGIN", "INSERT INTO abroad VALUES (#)"],
]
cluster.sql(
    "CREATE TABLE payment (key int); CREATE EXTENSION dblink; CREATE EXTENSION postgres_fdw",
    f"CREATE SERVER other FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{cluster.port}', dbname 'd')",
    "CREATE USER MAPPING FOR CURRENT_USER SERVER other OPTIONS (user '{user}', password '{password}')".format(**root),
    "CREATE FOREIGN TABLE abroad (key int) SERVER other OPTIONS (table_name 'payment')",
    "CREATE FUNCTION looks() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'",
    "CREATE FUNCTION scratches() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE t () ON COMMIT DROP; END'",
    **root,
)
wrong = []


def look_up(txn, login):
    return cluster.sql(f"SELECT synod_txn_status('{txn}')", **login)[0][0]


for key, (steps, commits_first) in enumerate(itertools.product(STEPS, (False, True))):
    session = cluster.connect(**root)
    txn = one(session, ID)
    for sql in (*steps, "INSERT INTO payment VALUES (#)", *["COMMIT"] * commits_first):
        session.execute(sql.replace("#", str(key)))
    said = wait_for("an outcome", lambda: (it := look_up(txn, {} if commits_first else root)) != "pending" and it)
    need(look_up(txn, root) == said, "the outcome has changed")
    answer = Background(lambda: session.execute("COMMIT")).within(60)
    rows = cluster.sql(f"SELECT key FROM payment WHERE key = {key}", **root)
    if (said, answer == "ok", bool(rows)) != ("unclear", commits_first, commits_first):
        wrong.append(f"after {steps} the ID read {said}, a COMMIT got {answer}, and {len(rows)} payments exist")
    session.close()

session = cluster.connect(**root)
txn = one(session, ID)
for sql in ("SELECT looks()", ID, "BEGIN", "INSERT INTO payment VALUES (-1)"):
    session.execute(sql)
said = look_up(txn, root)
if (said, Background(lambda: session.execute("COMMIT")).within(60)) != ("pending", "ok"):
    wrong.append(f"a lookup has said {said}, or aborted at once the payment of a pool's next user")
verdict(wrong, "; ".join(wrong) or "each lookup has ended its attempt")
