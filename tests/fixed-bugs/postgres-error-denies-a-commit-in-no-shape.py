"""On PostgreSQL, a request that commits and then fails never ends in an error that means "not committed".

Each way to commit is followed by each way to fail, in one request. That must end in 08007. The same failure in the session's next
request, which commits nothing, must keep its own code.
"""

import itertools

import psycopg
from lib import verdict
from pgcommits import one, start

PAY = "INSERT INTO payment VALUES (1)"
FAILURES = {
    "57014": "pg_cancel_backend(pg_backend_pid()), pg_sleep(60)",
    "57P01": "pg_terminate_backend(pg_backend_pid()), pg_sleep(60)",
    "55P03": "1 FROM locked FOR UPDATE NOWAIT",
    **{code: f"fail('{code}')" for code in ("40001", "40P01", "53100", "25006")},
}


def pipeline(session, failure):
    with session.pipeline():
        for it in ("BEGIN", PAY, "COMMIT", f"SELECT {failure}"):
            session.execute(it)


REQUESTS = {
    "one query": lambda session, failure: session.execute(f"BEGIN; {PAY}; COMMIT; SELECT {failure}"),
    "a chain": lambda session, failure: session.execute(f"BEGIN; {PAY}; COMMIT AND CHAIN; SELECT {failure}"),
    "a block": lambda session, failure: session.execute(f"DO $$ BEGIN {PAY}; COMMIT; PERFORM {failure}; END $$"),
    "a pipeline": pipeline,
}


def code_of(request, *arguments):
    try:
        request(*arguments)
    except psycopg.Error as error:
        return error.sqlstate or "closed"
    return "ok"


cluster = start()
cluster.sql(
    "CREATE TABLE payment (n int); CREATE TABLE locked AS SELECT 1 n",
    "CREATE FUNCTION fail(text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'no' USING ERRCODE = $1; END $$",
)
holder, wrong = cluster.connect(), []
holder.execute("BEGIN; SELECT FROM locked FOR UPDATE")
for count, ((name, request), (code, failure)) in enumerate(itertools.product(REQUESTS.items(), FAILURES.items()), 1):
    session = cluster.connect()
    got = code_of(request, session, failure)
    # The driver may report only the end of a session that was terminated.
    if got not in ["08007"] + ["closed"] * (code == "57P01") or one(holder, "SELECT count(*) FROM payment") != count:
        wrong.append(f"{name} that pays and then meets {code} ends in {got}")
    if code != "57P01" and (got := code_of(session.execute, f"ROLLBACK; {PAY}; SELECT {failure}")) != code:
        wrong.append(f"after {name}, a request that meets {code} and commits nothing ends in {got}")
    session.close()
verdict(wrong, f"{len(wrong)} wrong errors in {count} sessions: {wrong[:3]}")
