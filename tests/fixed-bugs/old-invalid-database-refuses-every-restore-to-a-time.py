"""On PostgreSQL, one `DROP DATABASE` that was cancelled has every later restore with `--before` or `--time` refused.

It is played on request.
Steps: a `DROP DATABASE junk` runs into its `statement_timeout` while it waits for its checkpoint, which leaves `junk` invalid, as on
any PostgreSQL. Later back up, pay, delete the payments by mistake, and restore `--before` that.
Expected: the payments are back (operating/backups.md, "Restoring"). The cluster had that invalid database at this point too.
Happens: the restore replays everything, and then says to restore an earlier point. The place has none that it would accept.
With `control` the `DROP` is finished before the backup.
"""

from lib import *
from postgres import Postgres

place = f"{WORK}/place"
cluster = Postgres().create("--lease", "3s", members=1)
cluster.follow(place)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)", "CREATE DATABASE junk")
find = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
((checkpointer,),) = cluster.sql(find, **cluster.superuser())
# The pause stands for a long checkpoint.
os.kill(checkpointer, signal.SIGSTOP)
threading.Timer(2, os.kill, (checkpointer, signal.SIGCONT)).start()
with contextlib.suppress(SetupFailed):
    cluster.sql("SET statement_timeout = '1s'", "DROP DATABASE junk")
need(cluster.sql("SELECT 1 FROM pg_database WHERE datconnlimit = -2"), "no database is invalid")
if CONTROL:
    cluster.sql("DROP DATABASE junk")
cluster.sql("INSERT INTO payment VALUES (1)")
cluster.backup(place)
cluster.sql("INSERT INTO payment VALUES (2)")
with cluster.connect() as session, session.transaction():
    (mistake,) = session.execute("SELECT synod_txn_id()").fetchone()
    session.execute("DELETE FROM payment")
cluster.wait_for_the_archive()

verified, _ = synod("backup", "verify", "--from", place)
restored = Postgres("r", PORT + 50)
status, said = restored.restore(place, "--before", mistake, "--lease", "3s")
found = said[-400:] if status else restored.up().sql("SELECT id FROM payment ORDER BY id")
verdict(found != [(1,), (2,)], f"verify exits with {verified}, and the restore with {status}: {found}")
