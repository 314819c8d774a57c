"""On PostgreSQL, a snapshot from before a schema change shows the rows that it had, or gets 40001.

Each change meets a snapshot on every member, which then reads the table in several ways. A change that replaces no rows must refuse
no snapshot. None may refuse another table, an insert, the next transaction, or the one that makes it.
"""

import psycopg
from lib import MEMBERS, verdict
from pgcommits import one, start

PLAIN = "CREATE TABLE s.t (LIKE s.spare)"
PARTS = (
    f"{PLAIN} PARTITION BY LIST (id); CREATE TABLE s.a PARTITION OF s.t FOR VALUES IN (1, 2);"
    "CREATE TABLE s.b PARTITION OF s.t FOR VALUES IN (3, 4)"
)
REPLACING = [
    (PLAIN, "TRUNCATE s.t"),
    (PLAIN, "ALTER TABLE s.t ADD c float DEFAULT random()"),
    (PLAIN, f"DROP TABLE s.t; {PLAIN}"),
    (PLAIN, "ALTER TABLE s.t RENAME TO aside; ALTER TABLE s.spare RENAME TO t"),
    (PLAIN, "ALTER SCHEMA s RENAME TO aside; CREATE SCHEMA s; CREATE TABLE s.t AS TABLE aside.t"),
    (PARTS, "TRUNCATE s.a"),
    (PARTS, "DROP TABLE s.a"),
    (PARTS, "ALTER TABLE s.t DETACH PARTITION s.a"),
    (PARTS, "ALTER TABLE s.t ATTACH PARTITION s.spare FOR VALUES IN (5)"),
]
HARMLESS = [
    (PLAIN, "ALTER TABLE s.t ADD c int DEFAULT 1"),
    (PLAIN, "GRANT SELECT ON s.t TO PUBLIC; GRANT USAGE ON SCHEMA s TO PUBLIC; ANALYZE s.t"),
    (PARTS, "CREATE TABLE s.c PARTITION OF s.t FOR VALUES IN (5); INSERT INTO s.t VALUES (5, 100)"),
]


def copied(session):
    with session.cursor().copy("COPY s.t (balance) TO STDOUT") as copy:
        return sum(int(balance) for (balance,) in copy.rows())


def attempt(session, read):
    """The answer or the error's text. The transaction goes on, unless replay has ended the session."""
    try:
        with session.transaction():
            return one(session, read) if isinstance(read, str) else read(session)
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


cluster, wrong, STRONG = start(), [], "-c synod.strong_reads=on"
cluster.sql(
    "CREATE TABLE other (id int)",
    "CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(balance) FROM s.t); END'",
)
for table, change in REPLACING + HARMLESS:
    cluster.sql(
        "DROP SCHEMA IF EXISTS s, aside CASCADE; CREATE SCHEMA s",
        "CREATE TABLE s.spare AS SELECT 5 AS id, 100 AS balance",
        f"{table}; INSERT INTO s.t SELECT generate_series(1, 4), 100",
        f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE other; {change}; TABLE s.t; ROLLBACK",
    )
    primary, _ = cluster.roles()
    sessions = {member: cluster.connect(member, options=STRONG) for member in MEMBERS}
    for session in sessions.values():
        session.execute("SELECT total()")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE other")
    cluster.sql(change)
    reads = ["SELECT sum(balance) FROM s.t", "SELECT total()", *[copied] * (table == PLAIN)]
    for member, session in sessions.items():
        cluster.sql("SELECT 1", member=member, options=STRONG)
        for read in reads:
            found = attempt(session, read)
            # Replay may end any snapshot on a replica, as when a page of a catalog is pruned.
            is_ended = member != primary and (session.closed or "conflict with recovery" in str(found))
            if found != 400 and not is_ended and not (str(found).startswith("40001") and (table, change) in REPLACING):
                wrong.append((change, member, read, found))
        if member == primary:
            session.execute("TABLE other; INSERT INTO s.t VALUES (4, 0); ROLLBACK")
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT total(); COMMIT")
        session.close()
verdict(wrong, f"{len(wrong)} wrong answers: {wrong[:9]}")
