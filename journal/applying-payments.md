# Applying payments on a MariaDB replica

## The problem

With early commit, a primary could take more double-entry Zipf payments than a replica could apply, so the pacer held it at about 18,800 a second.
An applier commits a *job* of up to 64 write sets as one transaction, once the last transaction that any of them conflicts with has committed.
The hottest account is in 18% of payments. So every job waited for the one before it, and four appliers worked as one. The aim is 60,000 a second, also with foreign keys.

A payment has five statements and seven rows: three updates of accounts, and four inserts. Only the updates of hot accounts really depend on anything.

## The design

[`Regrouped`](../crates/engines/mariadb/record/src/binlog/regroup/mod.rs) rewrites a job in two parts, and its comment has the rules. The early part is one statement with all inserts,
and with the updates of rows that no unfinished job writes. The late part waits as the whole job did. All updates of one row become one, which has the first before image and the last after image.
The images between them are compared with each other, so the check of before images loses nothing. If they differ, the job is applied as it was logged.

The replica works this out alone, from the images and its own catalog. So the log's format is unchanged, and records of earlier builds gain too.

**Keys need not be exact.** The prototype moved rows only in tables whose keys are equal only if their bytes are. But while nothing is deleted and no key changes,
two inserts that succeeded on the primary cannot collide, and a row keeps the bytes of its key. So tables with keys of text or `UUID` move too. The primary counts each of those as one row.

**Foreign keys.** The check of a child takes a shared lock on its parent, which is the hot account that another applier holds. The options were:

| Option | |
|---|---|
| Leave such tables alone, as the prototype did | They gain nothing. |
| Only merge each row's updates | All four inserts still wait. |
| Never check an insert's parent on a replica | It is the simplest. But a replica that lacks a parent would take its children in silence, as it would after an operator has voided the parent's insert. |
| **Skip the check where the job itself shows that the parent exists** | A payment updates the accounts that it names, and inserts the payment that its entries name. Of the children of any other parent, the first in each job is checked, and is late. |

**Where to wait.** The prototype waited in the first look-up of a row, with its tables open. A table that is flushed cannot be opened until all have closed it,
so the earlier job could then wait for the later one for ever (reasoned, not provoked). A [hook](../crates/engines/mariadb/wsrep/src/server/halves.rs) now gives the server the two parts in two calls.

## What each part gains

`bench/apply` has one store apply the same log with several builds. These are single runs on four crowded cores, so only the CPU and the large ratios count.

| | before | regrouped |
|---|--:|--:|
| no foreign keys: a second, and µs of CPU each | 19,900, 54 | 46,500, 40 |
| four foreign keys, with three secondary indexes | 13,100, 92 | 41,100, 71 |

Then each part was switched on in turn, on 32 quiet cores from which the host took nothing. Each figure is one run, over 144,810 payments without foreign keys and 95,687 with them.

| Payments a second, and µs of CPU each | no foreign keys | foreign keys |
|---|--:|--:|
| No regrouping | 12,941, 91 | 9,251, 123 |
| Regrouped, with nothing early | 26,757, 46 | |
| Early inserts too | 48,293, 47 | |
| Early updates too, but every child is checked | | 15,592, 78 |
| All of it, on four appliers | 80,189, 53 | 57,293, 71 |
| On eight, which is now the default where there are the cores | 99,270, 78 | 87,461, 83 |

The prototype's steps, each on top of the last and without foreign keys, took 20,400 a second to 30,300 with one statement for each job, to 32,200 with its rows sorted by table, and to 66,500 with early inserts.
Commit 8b86a3d5 can switch each part of the finished code, by a letter in `SYNOD_APPLY`: `o` for no regrouping, `w` for nothing early, `u` for no early updates, `c` to check every child, `m` for jobs of 256 (not measured), and `8` for eight appliers.

## What went wrong

The first version put the rows that an unfinished job holds back at the head of the late part, with their checks on. They are sorted by table, so a child could come before its parent.
The tests on real servers passed. The property test, which runs four appliers on a model in random order, failed at its 437th seed.

Six rules were then taken out in turn, and that test failed for five. It passes if a fixed table does not fix its parents. That rule is for a child without a parent, whose deletion
looks for the row that a later job inserts, and the model has no orphans.

## What it does not help

- A deletion or a change of a key *fixes* its table and that table's neighbours, until its job has committed. Their statements are applied as before, so a table in which every job deletes gains nothing.
- Tables with history, hashed or spatial keys, keys on virtual columns, or no primary key are always fixed. A job that names a table with a `FULLTEXT` index is not regrouped at all.
- A child whose parent is neither written nor named by another child in the job is late, and holds back the later jobs' updates of all its parents' tables.
- If InnoDB's list of foreign keys has cut a name short, at 193 characters, nothing is regrouped.

## A review

It found two bugs, and both are fixed: [a merged update could be too large](bugs/merged-update-is-too-large.md), and [regrouped rows spoiled the build of a unique key](bugs/regrouped-rows-spoil-a-unique-build.md).

A random workload found nothing else. Five clients sent about 200,000 transactions to clusters of three with eight appliers, while one replica after another was paused for up to 4 s.
The 20 tables had prefix and collated keys, names that differ in case or are not ASCII, reused unique values, changed primary keys, cascades, orphans, self-references, parents without a unique key,
generated and compressed columns, `BLOB`s, partitions, and 262 columns. Each run ended with `synod verify` and `CHECK TABLE` on all members, and readers saw only prefixes of the log throughout.

| Beside that workload | Result |
|---|---|
| Inserts into unique indexes that had just been emptied, to provoke gap locks | No applier failed or hung. |
| About 2,100 `LOCK TABLES`, `FLUSH` and `BACKUP STAGE` on replicas | Appliers that lost a deadlock applied their jobs again. |
| 13 kills of the primary, or of the replica that was catching up | All members ended the same. |
| Comparisons without a pause, a backup, and a replay of the archive | The same, and the archive was restorable. |
| An archive of 22,839 such records from 0f3f3aec | It was restorable. A live cluster of mixed builds was not tried. |
| After the fix, 144 jobs that failed regrouped | Each was applied as it was logged, and no member restarted. |
