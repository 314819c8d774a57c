"""A `DROP DATABASE` on the old PostgreSQL stops every member that follows it.

Steps: lay a cluster out from a running server, and start its members. Drop a database on that server, and cut over.
Expected: the members go on following, and take over.
Happens: each store exits with "the store's disk failed: cannot keep the notes of pages".
With `control` no database is dropped.
"""

from lib import *
from moving import OldPostgres, last_words

old = OldPostgres()
old.sql("CREATE DATABASE scratch")
cluster, result = old.lay_out()
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(), "the members do not follow")
old.sql("SELECT 1" if CONTROL else "DROP DATABASE scratch", ACCOUNTS)
if not old.has_caught_up():
    verdict(True, f"the members no longer follow: {last_words(cluster, lines=1)}")
print("the members still follow")
status, said = old.hand_over()
verdict(status, said.splitlines()[-1])
