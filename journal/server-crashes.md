# A schema change that crashes the server

**Decision (2027-01-05, holds):** a primary that crashes inside a schema change gives it a void result from the server's handler for fatal signals.

## The problem

A transaction that crashes the server is not in the log yet, so it costs a failover. A schema change is logged first, and without a result all
replicas run it. One that crashes the server would end every member, and again at each restart.

| option | against |
|---|---|
| The next primary voids any change that has no result | After an ordinary kill or power cut the former primary may have finished it, and would be rebuilt |
| A member that has crashed in a change does not run it again, and voids it if it is elected | All members crash first, and all lose their rows if a crash can split the statement |
| **The crashing thread logs the void result** | It is no promise: the handler does not run after an overflow of the stack |

The server calls `wsrep_node_isolation_mode_set_v1` on that thread. What we do there is not safe in a handler, but the other threads still run, the worst
is a deadlock, and a timer of the kernel's kills the process after 3 s. A void result is right whatever the recovery finds: if the change has taken effect
on that member, it is outvoted. In six crashes of an `ALTER TABLE`, beside a client that kept connecting, writes resumed after 0.4 to 0.5 s, and no member was rebuilt.

The price is paid by a crash that comes from a race, after the change has taken effect, which the fuzzer has met once. The others would have run that change
unharmed, and now the former primary is rebuilt. We take one rebuild over the risk that all members crash.

## An UPDATE of a join that opens its tables twice

The fuzzer crashed a primary in `Item_field::used_tables`. Such a statement resolves its columns, and then opens the tables of its triggers. If that ends in a deadlock
over table locks, the server closes all tables and starts over, but the columns still point into the old ones. With a `FLUSH TABLES` in between, a stock 10.11.19 crashed
on one statement of four, and said OK to the other three though they had changed nothing. So a statement of that kind that gives a table back before it has locked any
gets 1205. That also fails one which starts over early enough to be safe, which we cannot tell apart.

900,000 random statements, mostly such updates, on a member without this guard did not bring back two older crashes of such updates, so it is a guess that they had this cause.

## A cascade that an applier has not prepared for

Seed 22444 crashed both replicas at each start, on a record that the primary had committed. To cascade into an index on a virtual column, InnoDB needs the
server to have that table open. An applier opens such tables once for a statement, and chooses them by the kind of the statement's first row. So after an insert,
a trigger's deletion cascaded into a table that nobody had opened. Our first guess, that any cascade of that kind would do, was wrong.

The first mend (1ecb51e) had the primary end the statement in the write set before any row that differed in kind from the opening one. A reader then found two more
cases in minutes, one of which that mend had made worse: a system-versioned row is deleted by an update, and `ON DELETE SET NULL` goes on as an update. The invariant is that
**an applier has open every table that any cascade from its statement could reach**, whatever the kind.

| option | against |
|---|---|
| Refuse an index on a virtual column, or a hashed key, beside a cascading foreign key | Ordinary schemas have both |
| Set both kinds in the applier's own note of the statement | InnoDB reads that note too, and would take an update of a versioned row for a deletion |
| **Show an applier each cascading key as cascading in both ways** | An update of a parent opens children that only a deletion would change. That cost has not been measured |

The first mend stays too, at one more set of table maps for each split. We had narrowed it to statements that open with an insert, for which an applier opens no children, and
the fuzzer stopped both replicas within minutes (seed 24632). After an opening deletion, InnoDB takes the update of a system-versioned parent for a deletion, and follows
`ON DELETE`. A test of that fails with the narrow rule, and that is probably what the seed met.
A primary opens children as a stock server does, so a bare deletion that goes on as an update may still crash it, which costs a failover.

The mend has a flaw of its own, which the next reader reproduced. The server also opens the tables of such a child's triggers, so a trigger that cannot be opened fails a record on the
replicas alone. We keep the mend, since that takes a trigger that is broken already, and the crash took only valid SQL. It should go if a child's kind is moved from `trg_event_map` to
`slave_fk_event_map`, which follows foreign keys and no triggers. We have no hook at that point yet.
Since then [the first option has won](bugs/broken-trigger-on-a-child-stops-writes.md), and the mend serves only tables from earlier builds.

## Since then

The hook in the crash handler is gone. It served only below format level 3, and [no store serves there any more](no-service-below-level-3.md). From that level on, no replica runs a change that has no result.
