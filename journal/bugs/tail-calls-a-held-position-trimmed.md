# `tail` called a position trimmed that the log held

**How it showed.** Small payments alternated with large rows. `tail` left out five of them, and exited with 0. It was known before, and a reviewer of the journal showed it at da5c29de.

**Cause.** A table's map was written once in 128 positions, however many bytes those were. The last one could be trimmed before the next was due.

**Fix.** Maps start over after every 16 KiB of records too.

**Test.** `tailing::tail_prints_each_small_change_that_the_log_holds_among_large_ones`.

**Cost.** More maps in a log of large records; not measured. Records that an earlier build wrote stay as they are.
