# A schema change that did not fit on the replicas stopped all writes

**How it showed.** A tester of the core found it. The primary acknowledged an `ALTER TABLE` for whose copy the replicas had no room. Both stopped for a dispute, and so did all writes. Room and restarts did not help.

**Cause.** A replica tried a failed change once more, at once, and then stored the error as its outcome.

**Fix.** If a change that has succeeded on the primary fails without effect and for want of room, the replica stores nothing, and reports a full disk. The runtime then serves nothing, and starts the server anew.
Since each try fills the disk, the next waits for 256 MiB more, or for twenty times as long as the last one took.

**A first attempt** went by the error's number alone. InnoDB gives only a general one if it cannot grow a `FULLTEXT` index's file, so the failed call of the system counts too.

**Test.** `mariadb::rules::replacements::replicas_that_lack_room_for_a_change_wait_for_it`.

**Cost.** One such replica is no longer outvoted and rebuilt. It stays out until it has room, and status calls it recovering.

**Not covered.** A change that a full disk stops halfway is still a dispute, and so is one that has no footprint and is no `ALTER TABLE`.

**A tester of this fix found** the same with rows. Under a quota a disk seems to have room, so both replicas tried an `INSERT` twice, and stopped for a ruling. Rows for which a file
cannot grow now count as a full disk too, and the server is started anew until they fit. `replicas_that_lack_room_for_rows_wait_for_it` shows it.

**Signal 6.** If a disk fills in the middle of a large record, InnoDB can lack the room to roll that back, and then ends the server, as a stock one does. Its starts may fail while the disk is full.
The service manager goes on starting it. In two trials both replicas then came back with all rows once they had room.
