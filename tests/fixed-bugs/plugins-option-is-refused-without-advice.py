"""MariaDB. A plugin is installed with `INSTALL SONAME`, and one of its variables then goes into the options file, which a
stock server takes. A member must start with that, or refuse it before it touches its rows and say what to write instead. With that
it must have the setting, and be rebuilt after it has lost its rows. In the control the variable has the prefix `loose_` at once.
It is played on request.
"""

import signal

from lib import ACCOUNTS, CONTROL, Cluster, verdict, wait, wait_for, write

SETTING = "SELECT variable_value FROM information_schema.global_variables WHERE variable_name = 'server_audit_logging'"
cluster = Cluster().create(cnf="# nothing yet")
cluster.sql(ACCOUNTS)
cluster.sql("INSTALL SONAME 'server_audit'", user=None)
member = cluster.roles()[1][0]
cluster.catch_up(member)
if not CONTROL:
    write(cluster.dir + ".cnf", "[mariadbd]\nserver_audit_logging = ON\n")
    cluster.kill(f"m{member}/store", signal.SIGTERM)
    cluster.start(member, parts=["store"])
    wait_for("a refusal", lambda: "unknown variable" in cluster.output(member) and not cluster.pid(f"m{member}/store"))
    if "put `loose_` before it" not in cluster.output(member) or cluster.alarms():
        verdict(True, f"the refusal gives no way out, or costs the rows: {cluster.output(member)[-300:]}")
write(cluster.dir + ".cnf", "[mariadbd]\nloose_server_audit_logging = ON\n")

for step in ("a restart", "the loss of its rows"):
    cluster.kill(f"m{member}/store", signal.SIGTERM)
    if "loss" in step:
        cluster.lose_rows(member)
    cluster.start(member, parts=["store"])
    query = f"SELECT (SELECT SUM(balance) FROM account), ({SETTING})"
    if not wait(lambda: cluster.sql(query, member=member) == ((300, "ON"),), 60):
        verdict(
            True, f"member {member} gives {cluster.ask(query, member)} after {step}: {cluster.output(member)[-300:]}"
        )
verdict(False, "it serves after both")
