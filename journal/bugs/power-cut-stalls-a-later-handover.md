# A power cut of the old PostgreSQL stalled a later handover

- **Found by** an independent test of moving a database in.
- **How it showed.** All members had caught up, and some did not take over.
- **Cause.** Their question had no time limit, and its connection was never closed.
- **Fix.** Each question ends after 15 s.
- **Cost.** A cut-over just after a power cut waits that long, while the old server still takes writes.
- **Test.** `tests/fixed-bugs/power-cut-stalls-a-later-handover.py` shows it.
