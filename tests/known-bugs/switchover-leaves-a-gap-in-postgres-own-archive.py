"""A planned switchover leaves WAL segments that `archive_command` never gets, so that archive restores nothing beyond them.

Steps: `archive_mode = on`, with a command that takes 2 s. Fill three segments, switch over, and fill more.
Expected: every segment is archived, as after a stock server's clean stop, or the setting is refused.
With `control` there is no switchover.
It is played on request.
"""

from toolskit import *

os.mkdir(PLACE), os.chmod(PLACE, 0o777)
write(f"{WORK}/options.conf", f"archive_mode = on\narchive_command = 'sleep 2 && cp %p {PLACE}/%f'\n")
cluster = Postgres().create("--lease", "3s", store__max_connections=50, postgres__options_file=f"{WORK}/options.conf")
cluster.sql("CREATE TABLE paid (id int)")
fill = lambda: [
    cluster.sql("INSERT INTO paid VALUES (1)", "SELECT pg_walfile_name(pg_switch_wal())", **cluster.superuser())[0][0]
    for _ in range(3)
]
before = fill()
if not CONTROL:
    cluster.make_primary(cluster.replicas()[0])
after = wait_for("writes", fill)
wait_for("the last segment", lambda: after[-1] in os.listdir(PLACE))
missing = lambda: [it for it in before if not any(name[8:] == it[8:] for name in os.listdir(PLACE))]
wait(lambda: not missing(), 20)
verdict(missing(), f"the archive has {sorted(os.listdir(PLACE))}, and lacks {missing()}")
