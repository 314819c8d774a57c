"""A PostgreSQL replica's refusal of a write does not name the primary.

Expected: the error has the primary's address (guarantee 26). With `control` the write goes to the primary.
"""

from lib import CONTROL, verdict
from pgmember import Members

cluster = Members().create()
primary, [replica, _] = cluster.roles()
answer = cluster.ask("CREATE TABLE t (id int)", member=primary if CONTROL else replica)
verdict(answer and str(cluster.port + primary) not in answer and f"member {primary}" not in answer, answer)
