# What an error does, and what it may claim

Two ways to pay wrongly were found by following our own documents. Both came from an error that said "run it again"
when running it again was not safe.

## One place decides the rollback (8c293e9)

**Problem.** A `FOR UPDATE` whose wait for `synod_min_position` ran out got 1205, but its transaction stayed open. The
`BEGIN` of the retry then committed the debit alone. The rule lived in five places, and applied only to errors that arose
while a statement had the transaction in its hands. That wait came a few lines earlier. Looking for siblings found four
more: 1205 from a plain read, from `synod_position()` and from `SHOW TABLES`, and 1412, whose text also says "retry".

| option | |
|---|---|
| Move that wait inside | Mends one of five, and the next wait that someone adds is wrong again |
| Every error rolls back, as in PostgreSQL | The simplest rule. But MySQL clients go on after 1062, and the comparison with MariaDB would fail |
| Every "run it again" error rolls back, always | A reader on a replica that retries after 1205 would first have to say `ROLLBACK`, and lose its snapshot for nothing |
| The same, except where only reads were tried (chosen) | One exception, and nothing that could be half committed falls under it |

These were weighed, not built. `session/failure.rs` is now the only judge, and every statement's error passes through it.
What is at stake is noted *before* the statement runs. My first sketch looked at the session's state afterwards, but a
statement that is cancelled takes its transaction with it, and the session would then look idle, with autocommit on.

The store used to roll back by itself on a deadlock, a conflict or a lock timeout. That was a second judge with a shorter
list, so it went. The locks go just as soon, since nothing is awaited between the error and the drop.

**Three ways round the judge** were found by a reviewer, and each committed half a payment. A value sent ahead for a prepared
statement got its 1041 from the protocol layer, which never told the session. With autocommit off, a first statement too large
to parse found no transaction to doom. And the exception for reads was wrong for `SELECT ...; UPDATE ...`: the debit was
skipped, and the credit in the next request went on. The exception now holds only for a request's last statement.

## A request that has committed (6031434)

**Problem.** The guide advised `BEGIN; ...; COMMIT; SELECT synod_txn_id()`. A primary that steps down sees its commits
through, and then refuses the `SELECT` with 1290. That is true of the statement, but Connector/J turns the whole request
into one exception, and the guide said that 1290 means "not committed".

| option | |
|---|---|
| Let a deposed primary finish that `SELECT` | It has no ID to give. It also leaves `INSERT; UPDATE` with a deadlock in the second, and every implicit commit |
| Close the connection instead | Safe, but throws away what we know, and a client without an ID can settle nothing |
| A new error number | The most exact. But clients are told that only 1180 leaves doubt, so they would take it for a failure |
| 1180, with the committed ID, the failing statement and the cause (chosen) | Every correct client already looks 1180 up, and hears `committed` |

The session notes each commit where it is acknowledged, so no kind of implicit commit can be forgotten. The errors that
are replaced are exactly those that end a transaction: one list serves both rules. Errors such as 1062 keep their numbers,
since they invite no retry, and MySQL's clients expect them.

**The price.** In a request with two transactions, the ID speaks only for the one that committed. The guide says so.

## The recipes are tested as written

The recipe that paid twice was one line of SQL that no test ran. Each of the three is now code in the guide, for PyMySQL and
for Connector/J, and a test takes it from there. It runs them all at once through eight switchovers and two crashes. The
followers are frozen just before each crash, so that every payer loses an answer; otherwise the slower recipes would rarely
be caught in a commit. Payments made twice, in one run each:

| | Python: ask | one round trip | by key | Java: ask | one round trip | by key |
|---|--:|--:|--:|--:|--:|--:|
| payments, roughly | 210 | 5,600 | 200 | 220 | 5,300 | 210 |
| before the fix | 0 | 45 | 0 | 0 | 32 | 0 |
| after | 0 | 0 | 0 | 0 | 0 | 0 |
| after, with the lookups and the key check taken out of the guide | 4 | 42 | 4 | 4 | 49 | 4 |

Writing the Java showed another trap, by reasoning only: a pool may send statements when a connection is given back, so a
1290 can be thrown from the same block *after* a successful commit. The first recipe therefore looks up every failure.
