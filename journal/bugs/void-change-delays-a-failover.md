# A failover amid schema changes took longer than the lease

On MariaDB, a cut amid schema changes stopped writes for 1.1 s or more, against a lease of 1 s. The new primary had its lease after 0.7 s, and then waited 0.4 s before it voided the open change.
Who found it was not recorded.

[That wait](denied-role-granted-by-switchover.md) makes a replica outlive the change's primary, in case one blow is ending them all. It began only once a new epoch was known. But a primary whose
lease has run out has already been silent for longer. The store now asks its log node how long that was, takes off a fifth of a lease period, and waits only for the rest. After a kill it still waits nearly all of it.

The test is `the_silence_of_a_changes_own_primary_counts_toward_the_wait`, which checks only that sum. No test in CI times the failover.

`tests/outside/run` played `kill-successors` and `cut-off-in-schema-changes` with seed 823 for 70 s, on six cores of its own, once on each build. At c933f687, five cuts took 0.69 to 1.10 s, and four grants were followed
by a void after 0.42 to 0.44 s. With the fix, six cuts took 0.67 to 0.84 s, and the one such void came after 0.02 s. B14 held in both runs, since it allows the clients 0.1 s.

**Still open.** If all three stores are killed within a second, no server is left, and writes wait until one has started. That took up to 1.03 s in those runs, and up to 1.96 s on busy cores.
No fix was tried. `tests/known-bugs/failover-waits-for-a-server-to-start.py` shows it.

**Cost.** If one blow ends the servers without closing their connections, they may now die 0.65 s apart before the primary is rebuilt, where it was about 1.05 s. A void takes one more question to the local log node.

An attack played `power-all-in-schema-changes` with seed 824 for 150 s, once on each build, on busy cores. Stores were rebuilt twice in 12 cuts with the fix, and three times in 9 at c933f687.
