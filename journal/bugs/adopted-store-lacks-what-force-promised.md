# An adopted MariaDB store lacked commits that `member force` said it held

**Found by** an independent test of the runbooks.

**How it showed.** The command said that a former primary's store held position 68. After SIGTERM and `init --adopt`, the rows reached 35, and 33 of 64 acknowledged payments were gone.

**Cause.** InnoDB writes its redo about once a second, and the fence holds a write back until all commits in it are chosen. One commit in flight so kept a second of chosen ones out of the files. A member gets those from the log again, but here no log was left.

**Fix.** A store keeps the batches that InnoDB has not flushed (`commit/unflushed.rs`). If the fence still holds five seconds after it is deposed, and before it stops or starts over for that reason, it writes the chosen ones to `synod-unflushed`. Adoption applies those that continue the rows. The file goes with rows that are set aside, and is removed once the rows are durable as far. A replica keeps its batches too, since its first write as a primary may hold them.

**Options that lost.** To report the flushed position is true, and loses the payments. To write the chosen part of the redo needs each commit's place in InnoDB's file, and a mistake there would let an unchosen commit through. To flush at each promotion puts a disk's sync into every failover.

**Cost.** A store holds its last two or three seconds of log in memory, and at most 512 MiB. A primary that must start over writes those once.

**Test.** The script of this name in `tests/fixed-bugs`.
