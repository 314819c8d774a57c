"""On a member, a block that the account of `synod follow` sends gets OK, and runs none of its statements.

Expected: it runs, but no user's program gets its privileges. With `control` the `KILL` is in no block.
"""

from lib import CONTROL, failed, must, read, run, verdict, wait
from moving import OldMariaDB

old = OldMariaDB("--log-bin-trust-function-creators=1")
must(
    old.login(),
    "CREATE FUNCTION f() RETURNS INT SQL SECURITY INVOKER RETURN 1",
    "CREATE PROCEDURE p() SQL SECURITY INVOKER DO 0",
)
cluster = old.adopt()
password = read(f"{cluster.dir}/follower-password").strip()
session, victim = (cluster.connect(1, "synod_follower", password) for _ in range(2))
kill = f"KILL {victim.thread_id()}"
must(session, kill if CONTROL else f"BEGIN NOT ATOMIC DO 0; {kill}; END")
is_killed = bool(wait(lambda: failed(run(victim, "SELECT 1")), 20))
values = list(must(session, "IF TRUE THEN SET @a = 1; SET @b = f(); END IF; SELECT @a, @b, f()"))
calls = [run(session, it) for it in ("CALL p()", "BEGIN NOT ATOMIC CALL p(); END")]
found = (is_killed, values, calls)
verdict(found != (True, [(1, None, None)], [1235, 1235]), f"the kill, the values and the calls: {found}")
