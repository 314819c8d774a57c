"""On a PostgreSQL primary, a statement at the default `READ COMMITTED` gets 40001 because it has waited for upkeep that changes no row.

Clients at that level have no reason to retry. It hits what takes its snapshot before it locks the table: a `STABLE` function,
`COPY`, `EXECUTE`, and `CREATE TABLE AS` or `REFRESH` through a view. Among them is a payment that calls such a function.

Expected: each waits and then succeeds, as on a stock server. In the control the table is only locked.
"""

import concurrent.futures

import psycopg
from lib import CONTROL, verdict, wait_for
from pgkit import Pg

STATEMENTS = [
    "SELECT sum(amount) FROM {0}",
    "SELECT {0}_total()",
    "UPDATE account SET balance = balance - {0}_total()",
    "COPY (TABLE {0}) TO STDOUT",
    "EXECUTE total",
    "CREATE TEMPORARY TABLE report AS TABLE {0}_view",
    "REFRESH MATERIALIZED VIEW {0}_report",
]
UPKEEP = {"fee": "CLUSTER fee USING fee_pkey", "rate": "REFRESH MATERIALIZED VIEW rate"}


def error_of(session, sql):
    try:
        if sql.startswith("COPY"):
            with session.cursor().copy(sql) as copy:
                return None if list(copy.rows()) else "no rows"
        result = session.execute(sql)
        return "no rows" if result.description and result.fetchall() != [(1,)] else None
    except psycopg.Error as error:
        return error.sqlstate


cluster, wrong = Pg().create(), []
cluster.sql(
    "CREATE TABLE account (balance int NOT NULL); INSERT INTO account VALUES (100)",
    "CREATE TABLE fee (amount int PRIMARY KEY); INSERT INTO fee VALUES (1)",
    "CREATE MATERIALIZED VIEW rate AS SELECT 1 AS amount",
)
for table, upkeep in UPKEEP.items():
    cluster.sql(
        f"CREATE FUNCTION {table}_total() RETURNS bigint STABLE LANGUAGE plpgsql "
        f"AS 'BEGIN RETURN (SELECT sum(amount) FROM {table}); END'",
        f"CREATE VIEW {table}_view AS TABLE {table}; CREATE MATERIALIZED VIEW {table}_report AS TABLE {table}",
    )
    for sql in (it.format(table) for it in STATEMENTS):
        with cluster.connect() as keeper, cluster.connect() as client, concurrent.futures.ThreadPoolExecutor() as pool:
            client.execute(f"PREPARE total AS SELECT sum(amount) FROM {table}")
            keeper.execute(f"BEGIN; {f'ALTER TABLE {table} OWNER TO CURRENT_USER' if CONTROL else upkeep}")
            answer = pool.submit(error_of, client, sql)
            wait_for("the statement to wait", lambda: cluster.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
            keeper.execute("COMMIT")
            if answer.result():
                wrong.append(f"{sql}: {answer.result()}")
verdict(wrong, f"{len(wrong)} of {len(STATEMENTS) * len(UPKEEP)} have failed: {wrong}")
