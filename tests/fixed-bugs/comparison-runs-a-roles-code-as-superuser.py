"""On PostgreSQL, the comparison of members runs an ordinary role's function as the superuser `synod_store`.

Steps: a role with no rights but a schema of its own makes a table, an IMMUTABLE function that logs who runs it, and a
partial index whose predicate calls that function. Nobody does anything else. The function is harmless: it only logs.

Expected: the function only ever runs as its caller, and never as a superuser.
Seen: within a minute, every member runs it as `synod_store`, in a transaction that may write on the primary.

With `control` the index has no predicate. With `verify`, `synod verify` is run in place of waiting.

More cases: verify
"""

import re
import sys

from bythebook import Ledger
from lib import CONTROL, verdict, wait

cluster = Ledger("ledger").init("postgres")
cluster.sql("CREATE ROLE app LOGIN PASSWORD 'x'", "CREATE SCHEMA app AUTHORIZATION app")
cluster.sql(
    """CREATE FUNCTION cutoff() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
       RAISE LOG 'cutoff runs as %, superuser %, read-only %', current_user,
           (SELECT rolsuper FROM pg_roles WHERE rolname = current_user), current_setting('transaction_read_only');
       RETURN 0; END$$""",
    "CREATE TABLE t (id int)",
    "INSERT INTO t VALUES (1)",
    "CREATE INDEX ON t (id)" + ("" if CONTROL else " WHERE id > cutoff()"),
    user="app",
    password="x",
)
if CONTROL or "verify" in sys.argv:
    cluster.must("verify")
runs = lambda: set(re.findall(r"cutoff runs as \w+, superuser t, read-only \w+", cluster.output()))
wait(lambda: len(runs()) > 1, 10 if CONTROL else 90, 1)
verdict(runs(), sorted(runs()) or "the role's function never ran as a superuser")
