"""On MariaDB, a session that was opened on a recovering member is not closed when that role ends.

A replica restarts while no majority can be reached. A client logs in, hears `recovering`, and keeps its session.

Expected: the session is closed, as using/mariadb.md says.
Happens: it goes on, and says `replica` or `primary`.
The control logs in once the member serves.
"""

from lib import *

cluster = with_probe()
primary, (member, other) = cluster.roles()
frozen = [f"m{it}/log" for it in (primary, other)]
for name in frozen:
    cluster.send(name, signal.SIGSTOP)
cluster.kill(f"m{member}/store")
cluster.start(member, parts=["store"])


def log_in():
    session = wait_for("a login", lambda: cluster.connect(member, database=None))
    return session, must(session, "SELECT synod_role()")[0][0]


if not CONTROL:
    session, before = log_in()
    need(before == "recovering", f"the member is a {before} already")
for name in frozen:
    cluster.send(name, signal.SIGCONT)
cluster.roles()
if CONTROL:
    session, before = log_in()
time.sleep(2)
after = run(session, "SELECT synod_role()")
verdict(not failed(after) and after[0][0] != before, f"one session said {before}, and then {after}")
