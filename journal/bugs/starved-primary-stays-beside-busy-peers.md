# A starved primary stayed, because its peers shared their cores

**How it showed.** On a busy machine, `sick-primary` failed with `starved-log`, `starved`, `throttled` and `crowded`. A primary that ran for 20 ms in every 320 stayed, and commits took 300 ms in place of 3.
0f3f3aec passed the first three on the same cores, and was not tried with the fourth.

**Cause.** A successor had to [get 60% of a core](../crowded-cores.md#handovers) whenever it asked. That was meant for a primary that its own sessions starve, but held for all.

**Fix.** A follower reports how long its 10 ms of work have really waited, which can be compared with the primary's wait. Only a primary with 200 threads needs a successor that does not wait at all.

**Result.** In one run at a load average of about 170, those three and `starved-store` handed over in time. `crowded` still did not, with commits at 81 ms. We suppose that the followers were not four times better.
The scenario asks for a quiet machine, and has not been run on one since this change.
