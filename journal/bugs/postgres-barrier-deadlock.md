# A PostgreSQL primary with full WAL buffers stopped for good

**The problem.** A backup's comparison got no answer from the primary, while status said healthy. It began as the first scrub switched to a new WAL segment.
By hand, `pg_switch_wal()` beside pgbench stopped all writes at the 31st call.

**The cause,** read from the processes' states and the code. The barrier held the lock for writing WAL, and waited for every record that had *reserved* room on the last page. The process of one such record was
waiting for that lock, to free a buffer. The first guess was the switch record itself, but a switch only fills the buffers.

**The fix.** The barrier waits only for records that are *finished*, which is all that the server has asked it to write. It costs a look at eight locks for each write.
The test is `writers_that_fill_the_wal_buffers_…`. Sent by pgbench, its statements stopped the old build within two seconds, in two runs of two.
