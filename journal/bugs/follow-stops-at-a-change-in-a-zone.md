# `synod follow` stopped at a change in a time zone

**Found by** an independent test of the refusals that protect binlog replicas.

**Problem.** `synod follow` stopped at an `ALTER TABLE` from a session with its own `time_zone`, or with a `SET STATEMENT` such as `div_precision_increment`.

**Cause.** The cluster refuses those because a stock replica of its binlog would run them otherwise. The advice to send them in another way came too late: the old server had run them.

**Fix.** The follower is exempt from these two refusals. Members run both kinds alike, as they did before the refusals. The rules that keep members alike still hold for it.

**Cost.** A binlog replica that is seeded before the cut-over can get such a statement, and then differs in that table.

**Tests.** The script of this name in `tests/fixed-bugs`.
