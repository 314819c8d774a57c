# One transaction at a time adds `FULLTEXT` documents

**Problem.** InnoDB numbers a document when its row is written and indexes it at the commit, and assumes that both happen in one order. Where they do not, [a phrase misses the row](bugs/phrase-misses-a-late-row.md),
and [a crash loses its words](bugs/fulltext-loses-late-rows.md). Those pages list the repairs after the fact that were tried. Each left a window.

**Decision.** Make the assumption true. On the primary, a transaction takes a *turn* before its first change that can number a document, and keeps it until it has committed or is aborted (`provider/src/commit/fulltext_turns.rs`).
An applier begins a write set that names such a table only when all before it has committed.

A trial with eight writers and eight kills showed that both halves are needed. With overlap, a word missed 38 to 169 of about 40,000 rows and a phrase half of them, in four runs.
With turns for the writers alone, a phrase still missed rows in three runs of seven. With one applier too, nothing was missed in nine.

| question | chosen | not chosen, and why |
|---|---|---|
| Which changes take the turn | An insert, a change of indexed text or of the primary key, and a change that can cascade into indexed text | Every write of such a table. A counter in an article's row would then take one commit for each round of the log. A deletion numbers nothing |
| How many turns | One for all tables | One for each table. Two transactions that write two tables would then deadlock on our own locks |
| How appliers keep the order | Each looks at the tables that a write set names, as it did already to end a merge. A write set with a cascade is applied alone anyway | A key that all such write sets share. Old records lack it, so this check would be needed as well |
| Deadlocks with row locks, which InnoDB cannot see | After 250 ms one waiter reads InnoDB's list of waits. A waiter for whose row the holder waits, directly or not, gets 1213 | 1213 for all waiters once the holder has waited a second. It is slower, and rolls back those who are in nobody's way |
| Any other long wait | 1205 after `innodb_lock_wait_timeout`, as for a row | A lock in InnoDB itself would need none of this. But InnoDB exports no way to take one from inside a change |

**Cost.** Transactions that add text commit one for each round of the log, across all such tables, and one that stays open holds up the others. The rate was not measured.
A change of any other table pays nothing new but a look at an empty list, in a look-up that it made already, and one atomic load as its transaction ends.
While a schema change runs, each statement reads its table's definition again, since the change may just have added such an index.

**Under stress.** For 40 s, eight clients of three members mixed inserts, replacements, deletions, cascades, savepoints and updates of 40 shared rows, beside a `KILL` or an `ALTER TABLE` every 1.5 s.
Of about 4,600 transactions 58 got 1213 for the turn, and none waited until its limit. Each member then found all 2,715 rows by a word and by a phrase. Each such deadlock stops these writers for 250 ms, so that load lost about a third of its time to them.

**For early commit.** The turn must last until InnoDB has indexed the documents. It passes on when the server releases the transaction, which is later than that. It need not wait for the log.

**An independent check** found no fault in the turn. A holder was left open through a switchover and back, got 1180 while both followers were frozen, and was hit by `KILL` and by `KILL QUERY` during its commit, each time with another writer behind it.
Then six clients mixed savepoints, cascades, `COMMIT AND CHAIN`, resets and dropped connections through three switchovers, three kills of a store and a frozen log node. In over 9,600 rounds none waited until its limit,
and each member found all 8,989 rows by a word and by a phrase. Writers did overlap once a table's [definition was damaged](bugs/failed-disk-denies-a-table.md), which is mended.
