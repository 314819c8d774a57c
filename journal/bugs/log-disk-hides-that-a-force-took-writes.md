# A log's own disk hid that a force had taken writes

**Found by** an independent test of forced recoveries.

**Problem.** A force was broken off, took a payment, and was abandoned with an empty disk mounted at `log`. The member joined those that were given up, and the payment was gone.

**Cause.** The [guard](interrupted-force-takes-writes-that-abandoning-loses.md) took any entry of `log.dir` for the log, even `lost+found`.

**Fix.** The member goes on only if its generation file, or the state in `log.dir`, is of the generation in which it has served. That also refuses an older copy of the log.

**Cost.** None.

**Tests.** The case `own-disk` of `tests/fixed-bugs/interrupted-force-takes-writes-that-abandoning-loses.py`, which failed at 92187778.
