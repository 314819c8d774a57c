# A process that started while no thread could be made hung for ever

**Found by** an independent test of scarce resources.

**Problem.** It neither ran nor exited, and said nothing, so nothing restarted it.

**Cause.** The failure to start the logging thread was a panic, whose hook waited for that same start to end.

**Fix.** The process says why on standard error, and exits.

**Cost.** None.

**Tests.** `tests/fixed-bugs/start-without-threads-hangs-for-ever.py`.
