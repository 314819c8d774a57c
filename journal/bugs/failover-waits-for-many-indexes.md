# A failover waited for 100,000 rows with 20 indexes

On MariaDB, a crash of the primary just after such a transaction stopped writes for 21 s. The limit allowed it by its count of entries in indexes, and refused 100,000 rows with 21 indexes however quick they were.
Who found it was not recorded.

The replica is not slow: it repeats the primary's work, with no step to spare. One run each, on a machine whose load average was over 200 on 32 cores:

| memory, redo log | the primary's statement | the gap | the replica's processor time | pages that it wrote |
|---|--:|--:|--:|--:|
| 128 MiB, 32 MiB | 41 s | 21 s | 16 s | 94,638 |
| 128 MiB, 512 MiB | 34 s | 19 s | 13 s | 65,421 |
| 1 GiB, 512 MiB | 12 s | 11 s | 10 s | 33 |

So no setting mends it. Nor does a late acknowledgement, since a replica must apply what is chosen either way. And it cannot start sooner, since the write set is made only at the commit.
With up to 64 indexes of any size, not every transaction of 100,000 rows can both commit and be followed by a failover within 10 s.

The count is now replaced by a measure. Up to 100,000 rows may have any number of entries, if InnoDB has made the changes within 6 s on the primary. Otherwise the commit gets 1041, before anything is logged.
The time to find or compute the rows does not count, nor a client's pauses. Up to 1,000,000 entries are allowed however long they take, so a program can still know what is safe.
The test is `mariadb::apply::failovers::rows_with_many_indexes_are_refused_only_if_they_have_taken_long`. On quieter cores the case above now got 1041. With 12 indexes it committed in 6.2 s, and the gap was 5.9 s.

**Cost.** With 11 to 20 indexes, 100,000 rows were always allowed, and are now refused if they are slow. Beyond 1,000,000 entries the verdict depends on the machine and its load, and waits for row locks count too.
Each row reads the clock twice, which was not measured.

The attack read the test for races and found none. The script took 216 s on a busy machine, so its keys are now half as long, and it gives up if its transaction takes over 75 s.

## Fewer entries, but long ones

With 10 indexes of about 125 bytes, 100,000 rows stayed within the count, and a failover still took over 12 s. So the bytes of secondary keys now count too, up to 48 MiB.
That figure comes from the table above, where a replica with enough memory took 10 s, and is less than half of this case's 115 MB. It was not calibrated on a quiet machine.

Exact sizes would need the layout of every key. The estimate takes the table's longest key for each index, or the whole row if that is shorter. It can be far too high for wide rows with one long index
among many short ones, so it refuses only a transaction that has also taken over 6 s. Each change in a table with a secondary index packs its row once more, which was not measured.

On crowded cores the case above now gets 1041, and the failover after it is immediate. The test is `mariadb::apply::failovers::few_entries_are_refused_only_if_their_keys_are_long_and_they_have_taken_long`.

**Still open.** Short entries can take over 10 s too, if their pages are cold, though [reading ahead](../reading-ahead.md) shortens that. Counting the pages that the session reads was not built.
A limit on time for all transactions [was tried and undone](failover-waits-for-a-large-transaction.md), since it refuses ordinary ones on a busy machine. A replica may also be slower than its primary.
