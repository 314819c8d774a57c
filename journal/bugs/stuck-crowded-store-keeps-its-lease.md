# A stuck store with busy readers kept its lease for a minute

**How it showed.** On MariaDB we stopped only the primary's supervisor thread, with `ptrace`, beside 250 sessions that computed. Another member took a write after 60.8 s.
By its own unit test, the watchdog also took 32 s to find a stuck disk if one tick in 3 s came late.

**Cause.** The [cover for crowded cores](../crowded-cores.md) cannot tell a stuck pipeline from one that gets no core. It went by the machine's runnable threads, which say nothing of that pipeline.

**Fix.** Both now go by what clients see. A covered lease ends 7 s after the last commit. The watchdog counts time by the clock, and on crowded cores excuses a part only while commits complete.
The count of runnable threads and the factor of six are gone. The same trial took 6.6 s. Each was one run on a crowded machine.

A fixed time after the last renewal would have been simpler. But a store renews for the 5 s that its watchdog needs, and the two would add up. So a store that has long been idle gets only 2 s.
A router's complaint was also ignored for 8 s after each cover, and now only for 4 s after a commit.

**Cost.** A primary that is too crowded to commit for 5 to 7 s is replaced, which helps nobody. Unit tests hold the arithmetic, and no test stops the thread.
