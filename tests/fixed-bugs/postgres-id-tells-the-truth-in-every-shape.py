"""On PostgreSQL, `aborted` means that an attempt committed nothing, and `committed` that it changed rows, whatever its shape.

Each piece of work is sent in each frame, in both protocols, and its ID is judged by the rows alone. A plain attempt must get a
definite answer. One that goes on after its first transaction must not read `aborted` if it has paid.
"""

import contextlib
import itertools

import psycopg
from lib import need, verdict, wait_for
from pgcommits import Background, one, start, waits_for_a_lock

ID = "SELECT synod_txn_id()"
PAY = "INSERT INTO payment VALUES (#)"
DECLINE = "UPDATE account SET balance = 0 WHERE balance > 100"
FAIL = "INSERT INTO account VALUES (1)"
WORK = [
    PAY,
    f"{PAY} ON CONFLICT DO NOTHING",
    f"WITH paid AS ({PAY}) {DECLINE}",
    "MERGE INTO payment USING account ON false WHEN NOT MATCHED THEN INSERT VALUES (#)",
    "SELECT pay(#)",
    "SELECT synod_txn_id(), pay(#)",
    "CALL pays(#)",
    DECLINE,
    f"{FAIL} ON CONFLICT DO NOTHING",
    f"{FAIL} ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE false",
    "SELECT 1 FROM account FOR UPDATE",
    "SELECT 1 FROM account WHERE id = 2 FOR SHARE",
    "SELECT pay_and_undo(#)",
    "SELECT pg_current_xact_id(), nextval('numbers')",
    FAIL,
]
PLAIN = [
    ["@"],
    ["BEGIN", "@", "COMMIT"],
    ["BEGIN", "@", "ROLLBACK"],
    [f"BEGIN; @; COMMIT; {ID}"],
    ["BEGIN", "SAVEPOINT p", "@", "COMMIT"],
    ["BEGIN", "SAVEPOINT p", "@", "ROLLBACK TO p", "COMMIT"],
    ["BEGIN", "SELECT FROM account FOR UPDATE", "@", "COMMIT"],
    ["BEGIN", "LOCK account", "@", "COMMIT"],
    ["SET lock_timeout = 0", f"EXPLAIN {PAY}", f"PREPARE p# AS {PAY}", "SELECT looks()", "@"],
]
# `!` is the work as PL/pgSQL has it.
GOING_ON = [
    ["SELECT 1 / 0", "@"],
    ["SELECT checks()", "@"],
    [FAIL, "@"],
    [FAIL, "BEGIN", "@", "COMMIT"],
    [FAIL, "SELECT discards()", "@"],
    ["DROP TABLE IF EXISTS missing", "@"],
    ["DO $$ BEGIN COMMIT; !; END $$"],
    ["DO $$ BEGIN ROLLBACK; PERFORM synod_txn_id(); !; END $$"],
    [f"DO $$ DECLARE it text; BEGIN ROLLBACK; FOR it IN {ID} LOOP END LOOP; !; END $$"],
    ["BEGIN; COMMIT; SELECT wrapped_id()", "@"],
]
PREPARE = ["BEGIN", PAY, "PREPARE TRANSACTION '#'"]
# The last ID that was fetched is looked up.
EXACT = [
    ([FAIL, ID, PAY], "committed"),
    (["PREPARE f# AS SELECT (SELECT CASE WHEN false THEN pay(#) END)", "EXECUTE f#", ID, "EXECUTE f#", PAY], "unclear"),
    (["SELECT checks()", ID, PAY], "committed"),
    (["BEGIN", "SELECT checks()", PAY, "COMMIT"], "committed"),
    ([f"{ID}, checks()", PAY], "unclear"),
    ([DECLINE, "BEGIN", f"{ID} FROM account FOR UPDATE", PAY, "COMMIT"], "committed"),
    ([FAIL, f"BEGIN; {PAY}; {ID}", "COMMIT"], "unclear"),
    ([DECLINE, f"BEGIN; {PAY}; {ID}", "COMMIT"], "unclear"),
    ([FAIL, "BEGIN", DECLINE, PAY, "COMMIT"], "unclear"),
    ([f"{DECLINE} RETURNING id", PAY], "unclear"),
    ([f"BEGIN; COMMIT; {DECLINE}; {ID}", PAY], "unclear"),
    ([FAIL, "BEGIN", PAY, ID, "COMMIT"], "committed"),
    ([DECLINE, f"{ID}::varchar, synod_last_commit()", PAY], "committed"),
    ([DECLINE, "SELECT * FROM synod_txn_id()", PAY], "committed"),
    (["BEGIN", "DELETE FROM account", "INSERT INTO account VALUES (1, 100)", "COMMIT"], "committed"),
    (["TRUNCATE payment"], "committed"),
    (["SELECT lo_create(0)"], "committed"),
    (["BEGIN", PAY, "NOTIFY paid", "COMMIT"], "committed"),
    (["BEGIN", "NOTIFY paid", "ROLLBACK"], "aborted"),
    (["NOTIFY paid"], "unclear"),
    (["SELECT pg_notify('paid', '')"], "unclear"),
    (["SELECT notifies()"], "unclear"),
    (["SELECT setval('numbers', 7)"], "unclear"),
    (["SELECT pg_logical_emit_message(true, 'paid', '')"], "unclear"),
    ([*PREPARE, "ROLLBACK PREPARED '#'"], "unclear"),
    ([*PREPARE, ID, "COMMIT PREPARED '#'"], "unclear"),
    (["BEGIN", "COMMIT PREPARED 'none'", "ROLLBACK"], "aborted"),
    (["CREATE UNIQUE INDEX CONCURRENTLY ON twins (n)"], "unclear"),
    (["CREATE DATABASE d#"], "committed"),
    (["CREATE DATABASE d#", ID, "DROP DATABASE d#"], "unclear"),
    (["BEGIN", "SET LOCAL track_counts = off", PAY, "RESET track_counts", "COMMIT"], "unclear"),
]

cluster = start("max_prepared_transactions = 10")
cluster.sql(
    "CREATE TABLE payment (key int PRIMARY KEY, txn text DEFAULT synod_txn_id())",
    "CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100)",
    "CREATE TABLE twins AS SELECT 1 n FROM generate_series(1, 2); CREATE SEQUENCE numbers",
    "CREATE PROCEDURE pays(int) LANGUAGE sql AS 'INSERT INTO payment VALUES ($1)'",
    "CREATE PROCEDURE reads() LANGUAGE sql AS 'TABLE account'",
    "CREATE FUNCTION looks() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM account'",
    *(
        f"CREATE FUNCTION {head} RETURNS text LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN ''; END $$"
        for head, body in {
            "pay(int)": "CALL pays($1)",
            "pay_and_undo(int)": "BEGIN CALL pays($1); RAISE 'no'; EXCEPTION WHEN OTHERS THEN END",
            "checks()": "CALL reads()",
            "discards()": "DISCARD PLANS",
            "notifies()": "PERFORM pg_notify('paid', '')",
            "wrapped_id()": "RETURN synod_txn_id()",
        }.items()
    ),
)
session, asker = cluster.connect(prepare_threshold=None, **cluster.superuser()), cluster.connect()
keys, wrong = itertools.count(1), []


def attempt(requests, is_extended):
    """What the ID reads, and whether the payment is there."""
    key = next(keys)
    for request in [ID, *requests]:
        with contextlib.suppress(psycopg.DatabaseError):
            answer = session.execute(request.replace("#", str(key)), binary=is_extended and request[:6] != "BEGIN;")
            if request.startswith("SELECT") and "synod_txn_id" in request and "#" not in request:
                txn = answer.fetchone()[0]
    session.execute("ROLLBACK")
    return asker.execute(f"SELECT synod_txn_status('{txn}'), {key} IN (SELECT key FROM payment)").fetchone()


for is_extended in (False, True):
    for frame, work in itertools.product(PLAIN + GOING_ON, WORK):
        nested = work.replace("SELECT", "PERFORM")
        requests = [it.replace("@", work).replace("!", nested) for it in frame]
        said, has_paid = attempt(requests, is_extended)
        if said != ("aborted" if not has_paid else "committed" if frame in PLAIN else "unclear"):
            wrong.append(f"{requests} {'paid' if has_paid else 'did not pay'}, and reads {said}")
        if frame == ["@"] and has_paid != (work in WORK[: WORK.index(DECLINE)]):
            wrong.append(f"{work} did not do what it was meant to")
    for requests, truth in EXACT:
        if (said := attempt(requests, is_extended)[0]) != truth:
            wrong.append(f"{requests} reads {said}")

# An insert that loses a race for its key has made a row, and removed it again. The first index holds it up in between.
cluster.sql(
    """CREATE FUNCTION held(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(n); RETURN n; END $$""",
    "CREATE TABLE raced (key int, n int); CREATE INDEX ON raced (held(n)); CREATE UNIQUE INDEX ON raced (key)",
)
asker.execute("SELECT pg_advisory_lock(1)")
txn = one(session, ID)
loser = Background(lambda: session.execute("INSERT INTO raced VALUES (1, 1) ON CONFLICT DO NOTHING").rowcount)
wait_for("the insert to wait", lambda: waits_for_a_lock(cluster))
asker.execute("INSERT INTO raced VALUES (1, 2)"), asker.execute("SELECT pg_advisory_unlock(1)")
need(loser.within(60) == "ok" and loser.result == 0, "the insert has not lost its race")
if one(session, f"SELECT synod_txn_status('{txn}')") == "committed":
    wrong.append("an insert that lost its race reads committed")

# A session may look up its own spent ID. A lookup from elsewhere must keep a late retry from committing.
for looker in (session, cluster.connect(**cluster.superuser())):
    txn, key = one(session, ID), next(keys)
    session.execute(DECLINE)
    said = one(looker, f"SELECT synod_txn_status('{txn}')")
    retry = Background(lambda: session.execute(PAY.replace("#", str(key)))).within(60)
    if said != "aborted" or (retry == "ok") != (looker is session):
        wrong.append(f"a declined payment reads {said}, and the next one got {retry}")

print(*wrong, sep="\n")
verdict(wrong, f"{len(wrong)} of {key} attempts read wrongly: {wrong[:3]}")
