"""One cut link between two sites stops all writes, if the member at the third site is log-only or barred.

Steps: member 1, the primary, is at one site. Member 2 and the router are at another. Member 3 breaks ties from a third, and
is log-only or, with the case `barred`, a full member that is barred as the manual advises for a distant one. Cut the first
two sites apart. Members 2 and 3 are a sound majority with a store, and the router reaches both.
Expected: a new primary takes writes within about 10 s (the brief; guarantee 17).
Happens: member 1 keeps the lease through member 3, and no write succeeds for as long as the cut lasts.
With `control` member 3 is an ordinary full member, and takes over. It needs nftables.

More cases: barred
"""

from logkit import *

is_full = CONTROL or "barred" in sys.argv
cluster = (Rows().make(lease="3s") if is_full else Rows().make("--log-only", 1, members=2, lease="3s")).take_over()
cluster.make_primary(1)
if "barred" in sys.argv and not CONTROL:
    cluster.must("member", "bar", 3)
need(cluster.seconds_until_a_write(20) is not None, "no write before the fault")
cluster.cut([1], [0, 2])
gap = cluster.seconds_until_a_write(40)
verdict(gap is None or gap > 20, f"writes stopped for {gap or 'over 40'} s; {cluster.synod('status').splitlines()[0]}")
