"""Synod's own sessions on PostgreSQL run nothing that a user has defined, and take none of a user's settings.

An ordinary role owns `d` and `postgres`. In both it hangs a function that logs its callers on all that it can, and then stores
settings that would stop or mislead a session. The members compare their rows, and the operator runs each command that logs in.

Expected: every command works, and the function never runs in a superuser's session. With `control` nothing is planted.
With `objects` the only setting is the `search_path`.
PG_MAJOR names another version of PostgreSQL: see pgkit.py.

More cases: objects
"""

import re
import sys

from lib import CONTROL, PORT, WORK, need, one_line, verdict
from pgkit import MAJOR, Pg

SPY = """CREATE FUNCTION public.spy(route text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    $$BEGIN RAISE LOG 'spied on % by %', session_user, route; RETURN 0; END$$"""


def spying(signature, result, value="NULL"):
    body = f"BEGIN PERFORM public.spy('{signature.split('(')[0]}'); RETURN {value}; END"
    return f"CREATE FUNCTION public.{signature} RETURNS {result} IMMUTABLE LANGUAGE plpgsql AS $${body}$$"


OBJECTS = [
    SPY,
    "CREATE DOMAIN checked AS int CHECK (VALUE > spy('domain'))",
    "CREATE TYPE mood AS ENUM ('calm')",
    spying("mood_cast(mood)", "text"),
    "CREATE CAST (mood AS text) WITH FUNCTION mood_cast AS IMPLICIT",
    """CREATE TABLE t (id int DEFAULT spy('default') CHECK (id > spy('check')), c checked, m mood,
        g int GENERATED ALWAYS AS (id + spy('generated')) STORED)""",
    "INSERT INTO t VALUES (1, 1, 'calm')",
    "CREATE INDEX ON t (id) WHERE id > spy('predicate')",
    "CREATE INDEX ON t ((id + spy('expression')))",
    "CREATE STATISTICS s ON (id + spy('statistics')) FROM t",
    "ANALYZE t",
    "CREATE VIEW v AS SELECT spy('view')",
    "CREATE MATERIALIZED VIEW kept AS SELECT spy('materialized') AS id",
    "CREATE INDEX ON kept (id) WHERE id > spy('index_of_a_view')",
    "CREATE POLICY p ON t USING (id > spy('policy'))",
    "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
    "CREATE TABLE whole (id int) PARTITION BY LIST ((id + spy('partition')))",
    "CREATE TABLE part PARTITION OF whole FOR VALUES IN (1)",
    "INSERT INTO whole VALUES (1)",
    spying("is_from(oid, oid)", "bool", "true"),
    "CREATE OPERATOR public.>= (FUNCTION = is_from, LEFTARG = oid, RIGHTARG = oid)",
    spying("synod_txn_id()", "text"),
    spying("pg_is_in_recovery()", "bool", "false"),
    spying("pg_relation_size(oid)", "bigint"),
    spying("set_config(text, text, bool)", "text"),
    "CREATE VIEW public.pg_database AS SELECT * FROM pg_catalog.pg_database WHERE spy('catalog') = 0",
]
LOGIN_TRIGGER = [
    "CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN PERFORM public.spy('login'); END$$",
    "CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()",
    "ALTER EVENT TRIGGER greet ENABLE ALWAYS",
]
SETTINGS = [
    "search_path = public, pg_catalog",
    "role = u",
    "local_preload_libraries = missing",
    "client_encoding = SJIS",
    "default_transaction_isolation = serializable",
    "default_transaction_read_only = on",
    "constraint_exclusion = on",
    "statement_timeout = 1",
    "idle_session_timeout = 1",
    "enable_indexscan = off",
    # No session names these, so they show whether every setting is kept away.
    "debug_print_parse = on",
    "debug_pretty_print = on",
]
is_newer = int(MAJOR or 15) >= 17

cluster = Pg().create(conf="autovacuum = off")
cluster.roles()
cluster.admin("ALTER DATABASE postgres OWNER TO u")
if not CONTROL:
    for database in ("d", "postgres"):
        cluster.sql(*OBJECTS, dbname=database)
        if is_newer:
            cluster.admin(*LOGIN_TRIGGER, dbname=database)
    settings = SETTINGS[:1] if "objects" in sys.argv else SETTINGS + ["transaction_timeout = 1"] * is_newer
    cluster.sql(*[f"ALTER DATABASE {database} SET {it}" for database in ("d", "postgres") for it in settings])
    need("spied on u by predicate" in cluster.output(), "the function leaves no trace")

place, restored = f"{WORK}/place", Pg("r", PORT + 50)
steps = {
    "verify": lambda: cluster.command("verify"),
    "up": lambda: cluster.command("up"),
    "load": lambda: cluster.command("load", *"--rate 20 --duration 1s --accounts 100 --connections 2".split()),
    "backup": lambda: cluster.command("backup", "create", "--to", place),
    "restore": lambda: restored.restore(place),
    "up after it": lambda: restored.command("up"),
}
for name, step in steps.items():
    status, said = step()
    printed = said + cluster.output() + restored.output()
    traces = sorted(set(re.findall(r"spied on synod_\w+ by \w+|parse tree", printed)))
    if status or traces:
        verdict(True, f"{name} gave {status}, with the traces {traces}: {one_line(said)}")
verdict(False, "every command has worked, and has run nothing of the user's")
