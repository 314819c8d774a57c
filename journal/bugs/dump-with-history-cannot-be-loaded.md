# A dump with history could not be loaded

**Found by** an independent test of [another fix](history-has-two-rows-with-one-key.md), which had caused it.

**Problem.** Loading a dump of a system-versioned table got 1205 at every try, if one of its rows had been deleted since. The table was left empty.

**Cause.** The check for overlapping versions also judged a start that the statement had given or kept, and it remembers deletions beyond a `DROP TABLE`.

**Fix.** It judges only a version that the statement has dated itself.

**Cost.** A dump can bring versions that overlap, as on a stock server.

**Tests.** `tests/fixed-bugs/dump-with-history-cannot-be-loaded.py`.
