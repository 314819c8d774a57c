# A power cut just after a failover cost a PostgreSQL member its rows (open)

The outside check met this once, with five members and seed 9405, on d62ee45d. No commit was lost, and the member was rebuilt in 15 s. Its server had said:

```text
LOG:  invalid magic number 0000 in log segment 000000140000000000000026, offset 0
FATAL:  according to history file, WAL location 0/25FFFFD8 belongs to timeline 19, but previous recovered WAL file came from timeline 20
```

**A guess, not tested.** The record at that place crosses into segment 26, in which timeline 20 forks. The new timeline's file of that segment had been made, but the power cut left it blank.
The server prefers the newest timeline's file, fails to read the rest of the record there, and then refuses to stream from a place in the older timeline.
If so, `PgWal::keep_chosen` should remove or refill a timeline's first segment whose start is blank. Every replica makes that file at about the same time, so one power cut might hit all of them.
