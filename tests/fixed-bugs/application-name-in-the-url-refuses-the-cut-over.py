"""`synod cut-over` never finds a member ready, if the old PostgreSQL server's URL has an `application_name`.

Expected: the cut-over succeeds, or step 1 refuses the URL.
Seen: the members copy and follow the server, and the command then calls them "down, behind, of an older release".
With `control` the URL has no such name.
"""

from lib import CONTROL, need, succeed, verdict
from moving import OldPostgres

old = OldPostgres()
cluster, (status, said) = old.lay_out(members=1, url=old.URL + ("" if CONTROL else "?application_name=migration"))
if status and "application_name" in said:
    verdict(False, said)
succeed((status, said))
old.start_members(cluster)
need(old.has_caught_up(1), "the member does not follow")
verdict(*old.hand_over())
