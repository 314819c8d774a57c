# Two hundred clusters across zones

The figures are in [measurements.md](measurements.md), section 4. This is what they taught.

**There is no fleet controller.** A fleet is a folder of cluster folders; `fleet init` decides placement once, and
each machine starts its own share. So losing a zone is 61 or 70 independent elections, and they took no longer
(median 857 ms) than the 6 after losing one machine (912 ms). A controller was only reasoned about: it could balance
primaries, which nothing does now, but it would be in the path of every failover.

**Clusters of four are a trap in three zones.** One zone has two members, and losing it leaves no majority. The default
sizes are 3 and 5, and `fleet init` counts the clusters that would not survive a zone and says so.

**A wrong guess about size.** An idle member costs 0.5% of a core, so 27 members and 1,000 payments a second seemed
light for 2 cores. They were saturated, with the tunnels taking about a fifth. A quiet cluster gets no batching: each
payment wakes several threads on every member. Failovers there took up to 1,471 ms. We kept the load as it was,
doubled the cores, and report both. Nothing in the code changed between the two, so the promise of one lease period
needs machines with some CPU to spare; the other promises held on both.

**What is left of the lease.** A silent loss costs 750 ms of loyalty by design, and the medians were 856 to 912 ms.
The rest is the election, the router's switch, the benchmark's own pause of 5 to 50 ms before it reconnects, and up
to 20 ms between a quiet cluster's payments. The worst case left 32 ms. Shorter loyalty would widen that, and pay
for it in needless failovers, of which we saw three without any fault injected.
