# Commit times that one wrong clock cannot hold still

Commit times [never go backward](change-records.md#commit-times). So one commit from a primary whose clock was a day ahead gave the
next day's commits all the same time, and nothing warned of it. Restoring a backup to a time goes by those times.

Only the last option was built. The others fell to reasoning.

| option | why not |
|---|---|
| Let times go backward | "The last commit before noon" then has several answers, and the format would change |
| Limit how far a time may lie beyond the one before | A cluster that was stopped for a week looks the same as a clock that is a week ahead |
| Keep a member with a wrong clock from being the primary | A clock can leap in the middle of a term, and one commit is enough |
| Have the log node turn such a batch away | It works for any engine, but a wrong clock would then cost a failover, or all writes. Clocks need not agree for anything else |
| **Take the median of the members' clocks, and run on from it by the monotonic clock** | Chosen |

Each log node asks its peers for the time every ten seconds, and at once when one connects. Heartbeats could have carried it, but they
belong to the core, which has no time of day, and followers do not hear each other. The node tells its primary the median before the grant
and then every second. A commit still reads one clock, now the monotonic one.

The primary keeps its own time of day if that is within two seconds of the median. The median arrives late by a message or two, and
with good clocks a commit that follows a moment should not be dated before it.

Of two clocks the earlier counted, because the two errors are not alike. Times that are behind are right again as soon as the clock is.
That [misled a restore](bugs/minority-of-clocks-misleads-a-restore.md), so the primary's now counts.

On real processes, a member whose clock was an hour ahead was made the primary, and its clock then leapt by another hour. The last commit had the
true time. With the median ignored, the same test fails.

**What is left.** Nothing helps if most clocks are ahead, or in a cluster of one. A log node that has just started goes by its own clock until a peer
answers. Elections do not wait for that, but it is one round trip on a new connection, and a grant takes several, and two fsyncs.
