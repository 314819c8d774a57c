"""A MariaDB store is killed, and is killed again while InnoDB recovers. It then takes a sound page for a lost write, and gives up its rows.

The redo log is larger than the cache, so recovery takes several batches. It makes each new page again from the redo, and writes it
after each batch, with a lower LSN than the page had. The note is lowered only after the next sync.

Expected: a kill costs no rows. The control lets the first recovery end. In `all` this befalls three members whose log is trimmed.
It is played on request, since the second kill can miss its moment.

More cases: all
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, SHORT_LOG, need
from longredo import crashed_cluster, cut_recovery_short, judge_a_start

cluster = crashed_cluster(**SHORT_LOG if "all" in sys.argv else dict(members=1))
if not CONTROL:
    with ThreadPoolExecutor() as pool:
        have_gone_back = list(pool.map(lambda it: cut_recovery_short(cluster, it), cluster.members))
    need(all(have_gone_back), "no page was written with a lower LSN")
    time.sleep(1)
judge_a_start(cluster)
