# An event that had run on the old server ran again in the cluster

**Found by.** An independent test of moving in.

**Problem.** The operator enabled the disabled events, as `synod check` advises, and one paid a second time.

**Cause.** No binlog says that a one-time event is over. Also, an event that was created while the cluster followed was enabled on both sides, so a run that spanned the cut-over could commit on both.

**Fix.** Before it opens, the cluster gets `DISABLED` for each event that is so on the old server, and `SLAVESIDE_DISABLED` for all others. Its own runs are ended. The command names the events to enable.

My first try ended those runs with `KILL` inside a compound statement, as on the old server. A member of the build under development answered OK, and they went on.

**Cost.** Events that were created during the move must now be enabled too. An event that is running on the old server gets 1 s to end, while writes are stopped.

**Tests.** `tests/fixed-bugs/moved-event-pays-twice.py`, and `events-change-on-the-way-in-and-back.py` beside it.
