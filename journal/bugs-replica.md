# Bugs in the store's life beside the log

None of these lost data or gave a wrong row.

**A replica that was cut off called itself fresh** (fixed in 116ea3d). `/health/replica` asked whether the log node knew a
leader, but a node remembers its last leader for ever. A load balancer would have kept sending reads to it. It now asks
whether the node hears from a primary. Found by, and tested in, `a_read_with_a_minimum_position_waits_or_is_refused`.

**A store could abort while stopping on a full disk.** Found by the fault harness (seed 16). It printed its message, and
then the ordinary exit ran RocksDB's static destructors while RocksDB's threads were working. It now leaves by `_exit`.
Ten such stops in a row did not reproduce the abort, so the test asks the dynamic loader whether destructors ran at all:
`a_store_that_fails_exits_without_running_the_engines_destructors`.

**A primary with a stuck disk kept its lease twice as long as meant** (fixed in b598b51). Its watchdog counted ticks, so as
not to blame the disk for a pause of the whole process. A later change halved the ticks of an idle primary, and one that
is stuck looks idle. Found by hanging the binlog's fsync with `strace -e inject`: no handover in 9.8 s before, and one after
5.07 s since. It now adds up time, with a cap on each step. Test: `each_part_that_stands_still_is_named`.
