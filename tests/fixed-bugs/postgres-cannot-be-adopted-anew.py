"""Step 1 of a PostgreSQL adoption cannot be repeated, although `synod cut-over` may say "remove the cluster, and adopt anew".

The operator gives up after step 1, drops the slots as the manual says, and tries again.

Expected: it works, or says what to do. The control also drops the roles that the first try has made.
"""

import re

from lib import CONTROL, succeed, verdict
from moving import OldPostgres

old = OldPostgres()
cluster, result = old.lay_out()
succeed(result)
cluster.remove()
old.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
if CONTROL:
    old.sql("REASSIGN OWNED BY u TO app", "DROP OWNED BY u", "DROP ROLE u, synod_tools")
_, (status, said) = old.lay_out()
if advice := re.search("DROP ROLE .*", said):
    old.sql(advice[0])
    _, (status, said) = old.lay_out()
verdict(status != 0, said)
