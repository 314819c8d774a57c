# Replicas read an event in another character set

**Found by** an independent test of schema changes.

**Problem.** An event from a `latin1` client had another name or text on replicas, or stopped them.

**Cause.** An applier passes for an ordinary session while it stores an event, so as to keep its status. The server gives the logged character sets only to appliers.

**Fix.** The applier sets them from the record, and puts its own back afterwards, since the server remembers which it set last. The comparison of members still leaves these columns out: another sum would differ from the last release's during an upgrade. The SQL fuzzer compares them.

**Cost.** None.

**Tests.** `tests/fixed-bugs/replicas-read-an-event-in-another-character-set.py`, `tests/fixed-bugs/events-keep-members-alike.py`.
