"""Clocks that are behind, and are no majority of the voters, make `restore --time` include a later mistake.

Steps, on the row store: of two members, the replica's clock stays 25 s behind. Pay, note the time, delete the accounts, and restore
to that time. The case `standbys` has three right voters, and three standbys that are behind.
Expected: the balance is 70, or the time is refused. With `control` no clock is wrong.
It is played on request.

More cases: standbys
"""

import sys

from wrongclocks import restore_to_a_time

restore_to_a_time("standbys" if "standbys" in sys.argv[3:] else "behind")
