"""`synod cut-over` refuses a PostgreSQL server whose WAL is archived as Barman does it, and calls the archiver a standby.

Barman runs `pg_receivewal` with a slot, under the name `barman_receive_wal`. That cannot be promoted. To stop it ends the old
server's backups just before the move.

Expected: the cut-over succeeds. With `control` the program streams under its own name.
"""

import threading

from lib import CONTROL, need, succeed, verdict, wait_for
from moving import OLD_PORT, OldPostgres

old = OldPostgres()
name = "pg_receivewal" if CONTROL else "barman_receive_wal"
old.sql("SELECT pg_create_physical_replication_slot('barman', true)")
source = f"host=127.0.0.1 port={OLD_PORT} user=postgres password=secret application_name={name}"
words = ("pg_receivewal", "-d", source, "-D", old.home, "--slot=barman", "--synchronous", "--no-loop")
cluster, result = old.lay_out()
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(), "the members do not follow")
threading.Thread(target=old.tool, args=words, daemon=True).start()
wait_for("the archiver", lambda: old.sql(f"SELECT 1 FROM pg_stat_replication WHERE application_name = '{name}'"))
status, said = old.hand_over()
verdict(status != 0, said)
