# Going back ran an event a second time

**Found by.** An independent test of moving in.

**Problem.** A one-time event had run in the cluster, and ran again once the reopened server was restarted. A recurring one was shown as enabled, and did not run.

**Cause.** The reopening wrote `ENABLED` into `mysql.event` for a list that was made at the cut-over. The scheduler does not read that table again.

**Fix.** The closing sets the `originator` of each event that it disables to 0, which any replicated `ALTER EVENT` replaces. The reopening enables those that still have it with `ALTER EVENT`, in their own character set, and lists the others.

**Cost.** The operator enables each event that the cluster has altered. A replica stores both `ENABLE` and `DISABLE` as `SLAVESIDE_DISABLED`, so the script cannot tell.

**Tests.** `tests/fixed-bugs/way-back-runs-an-event-twice.py`, and `events-change-on-the-way-in-and-back.py` beside it.
