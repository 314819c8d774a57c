# A power cut just after a failover cost a PostgreSQL member its rows

The outside check met this once, with five members and seed 9405, on d62ee45d. No commit was lost, and the member was rebuilt in 15 s. Its server had said:

```text
LOG:  invalid magic number 0000 in log segment 000000140000000000000026, offset 0
FATAL:  according to history file, WAL location 0/25FFFFD8 belongs to timeline 19, but previous recovered WAL file came from timeline 20
```

**Cause.** A standby makes a new file for the segment in which a timeline forks, and receives that segment again from its start. After a crash it prefers the new file to the old one.
If a record from before the fork is missing there, it would have to stream the older timeline, and it refuses to go back. Every replica makes that file at the same moment, so one power cut could hit all of them.

**A wrong guess** gave this entry its name. We blamed the record that crossed the end of a segment. But the fork lay 4.6 MB into its segment, and any missing page before it has the same effect.
Nor does it take a power cut: a kill while the segment is being received is enough.

| Option | Verdict |
|---|---|
| Remove the new file if its start is blank | It misses a file that is partly filled, or has a hole |
| Remove it unless the saved mark has reached its timeline | The mark lags by a second, so the server's pages may already rest on WAL in that file |
| Copy the old file's part into it at each start, until the mark has reached its timeline | Chosen. The bytes are the same if they are there, so nothing has to be detected |

The old file is whole by then, because the standby asks for a timeline only after flushing the one before. The copy is made for every timeline after the mark's, in order, since several can fork in one segment.

**One more of the kind was found by reading.** Each start erased only the rest of the page after the last whole record. A power cut can lose that page and keep later ones, with the start of a record that was never chosen.
Once the log had filled the hole, the standby would follow that record to the end of its segment, and wait there for a timeline that had forked earlier. The rest of the segment is now erased. Only a unit test covers that.

`postgres::forks` stops a replica at the fork, and leaves the new file blank or partly filled, with forks after a record that crosses a segment, after a switch, and inside a segment.
Without the fix its first case gave the same two messages, and a rebuild. The cost is that a start writes up to 16 MiB more, and as much again for each timeline that it finds begun.
