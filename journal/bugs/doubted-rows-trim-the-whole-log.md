# Doubted rows had the log trimmed that should have replaced them

**Found by** an independent test that followed up leads about the log.

**Problem.** Two stores came back from copies that were made while they ran, and waited for a third member that was down. Its removal let the whole log be trimmed up to those copies, which were then refused because the log was trimmed.

**Cause and fix** are those of [the removal that took the last copy](removal-takes-the-last-good-copy.md).

That alone would have kept the cluster down for good. The removal now waits for copies, and the doubted stores waited for the removal. The obvious way out was to count a whole log as a copy. But a leader must treat all that it has ever allowed to be trimmed as gone, and it had allowed that before the copies came back.
So a torn copy now gives way to a whole log once silent peers have had 10 s. The first draft did not wait at all, and `copied_files::a_copy_waits_for_a_peer_...` caught it replaying the log beside a peer that was only restarting. A whole log is as good as any peer's rows, and the copy is kept until the replay has caught up.

**Cost.** Such a store replays the log where a peer that was down for longer could have sent its rows.

**Test.** `tests/fixed-bugs/doubted-rows-trim-the-whole-log.py`, which also demands that the removal succeeds.
