"""A MariaDB member crashes, is rolled back to a release that keeps no notes of pages, and is killed in that release's recovery.
When it is upgraded again, it takes a sound page for a lost write, and gives up its rows.

A recovery in several batches writes pages with lower LSNs, and the older release leaves their notes as they were. The next recovery
reads those pages that the doublewrite buffer has, so the kill is repeated until one of them is older than its note.

Expected: a kill costs no rows. The control has the new release run the recovery that is killed.
OLD_SYNOD names a release that keeps no notes. It is played on request.
"""

import os
import time
from pathlib import Path

from lib import CONTROL, PAGE, SYNOD, need
from longredo import crashed_cluster, cut_recovery_short, judge_a_start

build = SYNOD if CONTROL else need(os.environ.get("OLD_SYNOD"), "set OLD_SYNOD")
cluster = crashed_cluster(members=1)
rows = Path(cluster.dir, "m1/store/engine")
pages = lambda data: [data[at : at + PAGE] for at in range(0, len(data), PAGE)]
before = pages((rows / "d/t.ibd").read_bytes())


def will_read_a_lowered_page():
    now, doublewrite = pages((rows / "d/t.ibd").read_bytes()), pages((rows / "ibdata1").read_bytes())[64:192]
    numbers = [int.from_bytes(it[4:8], "big") for it in doublewrite if it[34:38] == now[0][34:38]]
    return any(now[it][16:24] < before[it][16:24] for it in numbers if it < len(before))


for _ in range(6):
    cut_recovery_short(cluster, 1, build)
    time.sleep(1)
    if is_set := will_read_a_lowered_page():
        break
need(is_set, "the doublewrite buffer has no page whose LSN was lowered")
judge_a_start(cluster)
