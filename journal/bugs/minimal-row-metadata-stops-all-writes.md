# Open: `binlog_row_metadata = MINIMAL` stops all writes

**Found by** an independent test of the fixes to `dispute void`.

**How it shows.** A privileged account sets it on the primary, and both replicas stop at the next update.

**Cause.** It is a guess that before images are compared by names, which such a write set lacks.

**Left to try.** No fix has been built. Among the required settings it would be put back only after a moment, so the primary must also refuse a write set without names.

**Test.** The script of this name in `tests/known-bugs`.
