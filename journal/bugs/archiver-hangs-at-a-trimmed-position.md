# The archiver and `synod tail` hung at a trimmed position

**Found by** an independent test of the log.

**Problem.** While any member was down, a reader whose place the others had trimmed got nothing more, and said nothing. The archive had no later commits, even after a new backup.

**Cause.** A log node waits 3 s for a silent peer before it says "trimmed". Both readers start over after 3 s of silence.

**Fix.** For its first 12 s at a hole, a log node repeats the list of voids each second. Readers of every release take that for a sign of life.

**Cost.** A reader stays up to 12 s longer with a log node that can fill its hole from no peer.

**Tests.** `archiver-hangs-at-a-trimmed-position.py` and `tail-hangs-at-a-trimmed-position.py` in `tests/fixed-bugs`, which failed at 92187778.
