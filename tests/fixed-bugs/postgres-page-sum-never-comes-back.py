"""The comparison takes a page whose sum is the same twice for unchanged in between. `ANALYZE` and `VACUUM` must not refute that.

They change `pg_class` in place. Expected: its sums never change and then come back.
"""

import itertools

from lib import need, verdict
from pgcommits import one, start

cluster = start("autovacuum = off")
session = cluster.connect(**cluster.superuser())
session.execute("CREATE TABLE work (n int)")
page = one(session, "SELECT (ctid::text::point)[0]::int FROM pg_class WHERE relname = 'work'")
sums = []
for step in ["INSERT INTO work VALUES (1)", "ANALYZE work", "DELETE FROM work", "ANALYZE work"] * 3:
    session.execute(step)
    sums.append(need(one(session, f"SELECT set_config('synod.page_sums', '1259 {page}', true)"), "there is no sum"))
need(f"1259 {page}" not in sums, "the server does not sum pages")
states = [it for it, _ in itertools.groupby(sums)]
verdict(len(states) != len(set(states)), f"{len(states)} sums in turn, {len(set(states))} different ones")
