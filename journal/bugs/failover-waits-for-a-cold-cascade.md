# A failover waited for a cascade over cold pages

On MariaDB, at 3 ms a read, a crash just after a cascade into 8,000 cold rows stopped writes for 26 s. No write set names those rows, so replicas did not [read them ahead](../reading-ahead.md).

| option | verdict |
|---|---|
| Refuse a cascade that has read many pages on the primary | Not built. The client's retry finds them in the primary's memory and commits, and the replicas are as cold as before |
| Look up each parent's children in one statement | Not built. One parent with many children would have one reader, which is no quicker than the applier |
| **A scout lists the children from the foreign key's index, and the other readers fetch their pages** | It covers their secondary indexes, and their own children if those refer to the primary key |

The scout must not outrun the memory, and the applier reports nothing inside a cascade. But the scout reads what is not committed, so it waits until the last child of its step before has gone.

Writes stopped for this long, with 16 MiB for InnoDB, on three crowded cores:

| the cascade | before | after |
|---|--:|--:|
| 8,000 parents with one child each | 26.2 s | 3.7, 2.6 s |
| one parent with 6,000 children | 20.3 s | 2.7, 2.1, 2.5 s |
| 40 parents with 8,000 grandchildren | 26.6 s | 2.8, 3.8, 3.5 s |
| 40 parents with 4,000 children that have a long index | 26.9 s | 3.9, 4.5 s |

The test is `mariadb::apply::read_ahead::the_rows_of_cascades_are_read_ahead`. A name with a mark such as `-` used to keep a parent from being read ahead, and no longer does.

## What went wrong

- The first version gained nothing in the last two cases. Its step came from `store.memory`, but the options file had given InnoDB an eighth of that, so the scout was up to 400 pages ahead in a pool of 1,000.
  It now asks the server, takes a step of a 32nd of the pool or 256 pages, and spreads that over all readers.
- The second scouted every cascade that lasted 10 ms. For 150,000 cached children a replica then took 1.4 to 1.8 s, against 0.8 to 1.1 s. A scout now rests unless the server has read from the disk within 100 ms.

**Cost.** If any foreign key cascades, a replica goes through each write set once more. Those cached children now take 0.75 to 1.0 s, against 0.65 to 0.82 s, in four runs each.
5,000 cached cascades of three rows took 1.6 to 1.9 s of a replica's processor, against 1.4 to 1.6 s. Payments beside such a key were not measured.

## Trying to break it

Someone who had not written it sent cascades into 3,000 cold children on three members, at 1 ms a read:

- keys of twelve types, among them `DOUBLE`, `BIT`, `UUID`, UTF-16 and Shift JIS with quotes, each with grandchildren
- a descending key, a virtual column, a compressed table, `SPATIAL` and `FULLTEXT` indexes, prefixes, odd names, `SET NULL`, a cascading update, and a table that refers to itself twice
- while over 25 readers were there and a client wrote: schema changes, a backup, a switchover, a crash of the primary, and a stop, a kill and a pause of a replica

Each ran once. Every count was right on every member, no server crashed, and `synod verify` agreed at the end of each series.

**One bug came out.** A primary key may be on a prefix of a `BLOB`, and the scout then listed every child's whole `BLOB`. For 200 MiB of them each replica grew by 253 to 300 MiB, against 16 with a key of integers.
Nothing bounded that, so a larger cascade could have taken all replicas' memory at once. Such a child is no longer read ahead, and the replicas then grew by 0 MiB.
Without the fix, `read_ahead::a_cascade_into_rows_whose_primary_key_is_a_prefix_...` saw its replica grow by 60 MiB.

**Still open.** A child without a primary key is not read ahead, and took 27 s. Nor is one whose name has a letter such as `é`, a large `BLOB`, or what follows a cascading update. A child whose primary key begins with the foreign key is listed by one reader.
