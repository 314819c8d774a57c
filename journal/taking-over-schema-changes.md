# The next primary finishes a schema change

## The problem

A change whose primary was lost before its result was void, because [the server checks some rights late](bugs/denied-role-granted-by-switchover.md) and appliers have all of them.
If that primary had finished the change, it was rebuilt. A cut link was enough, and nearly every outside check broke D37 in this way. With 2 TB of rows that costs hours.

We had argued that this cannot be avoided: the others cannot tell a cut link from a statement that crashes the server, so they may not run it. But *one* of them may. A crash then costs a second failover, and the third member voids the change.

## The design

Before a change takes effect, and once its rights are checked, the primary sends the possible successors an *approval*. A new primary that has one runs the change on an applier, and logs the result. Its sessions wait meanwhile.
A primary that gets no answer asks a majority whether it still leads, and undoes the change if it does not hear so.

An approval is only in memory, and decides nothing by itself: the result in the log does, as before. So nothing stored has changed, and a lost approval costs only the old rebuild.

| Statement | Is approved |
|---|---|
| `DROP`, `RENAME`, `TRUNCATE`, databases, routines without a `DEFINER` | At its start. The server checks their rights before it offers them, and a test holds it to that |
| `CREATE TABLE` | When InnoDB is about to make the table |
| `ALTER TABLE` and indexes | At the swap, after the pass over the rows. One that was built is taken over only by a member whose build is ready |
| `CREATE VIEW` and `TRIGGER` | When the server opens the new file, after it has checked the `DEFINER` |

| Option, none of them built | Why not |
|---|---|
| Hold the redo back until the result is chosen, as early commit does | A change syncs its redo in the middle, and so would wait for its own result. Its renames, definitions and Aria tables are outside the redo |
| Undo the change on the former primary | Nothing undoes a `DROP` |
| Put the approval in the log | Every reader of the log expects the result right after the change |
| Log the change only at its last step | The marker, the commit order and the ID would all rest on a position that may never be chosen |
| Every replica runs an approved change | A crash would reach them all, and one that lacks the approval could still be elected and void it |

## What is left out, and why

- **Accounts, events, plugins, `ALTER SEQUENCE`, partitions, and routines with a `DEFINER`.** The server checks rights late for some of these, and we have no step between that check and the effect. Accounts would also need the primary's configured users.
- **A change of over 4 s or 50 tables.** The failover would wait for it. The promise of 10 s comes first.
- **A change that a crash could split, while only two stores have the rows** and the log is trimmed. The primary may have lost its rows in it, and the successor has the last.
- **A second failover.** A new primary drops the approval if the epoch table shows another primary in between.

## What went wrong

The server passes over a refusal of the swap in `ALTER TABLE ... RENAME TO`. We skipped later steps once the statement had an error, since the server takes some of them to undo a denied statement. So the renaming went through. A refusal now holds for all later steps.

An approval at the start says nothing of how long the change takes. An existing test kills a primary 7 s into a `RENAME`, and the successor ran that. An approval now lapses after 4 s and two lease periods.

## Cost

Each change calls the other stores while writes wait. A frozen store adds 0.1 s, and all of them 1 s. A failover inside a change waits for the successor to run it.
A statement that crashes the server after its approval now crashes two.

One outside run played 22 faults in schema changes, builds and denied statements. Two changes were taken over and nine voided, and none of those cost a rebuild.
D37 still broke once, for [another cause](bugs/a-crash-in-an-index-build-is-taken-for-damage.md).
With that mended, a shorter run of the same seed played 15 faults, and every promise held. It excused five rebuilds after a crash in the middle of a change, as it always has. No takeover helps there.
A script also killed the primary's log node again and again in a stream of builds. Seven changes were taken over and 14 voided, no member was rebuilt, and `synod verify` passed.

The tests are in `mariadb::schema::takeover`.

## A second reading

Someone who had not written this found two bugs, and a test that proved nothing.

- **A statement that crashes the server took all three stores.** A store forgot its approval when it saw another primary in a view. One that was frozen for two seconds saw only the latest view, and ran the statement too.
  It now asks the epoch table as it takes over, which costs one round and only in this case. The epochs' numbers would not do, since two members can win in turn with the same round.
- **A reader's lock had the successor restarted, and the former primary rebuilt.** The change waited for a session under `LOCK TABLES`. That was closed, but its last answer waited for the change, for longer than a session gets to end.
  During a takeover, an interrupted session now waits for nothing.
- **The test of the rights that are checked at the start** used a configured read-only user, whom Synod stops before the server's order of checks can matter. It now uses an account made in SQL, and still passes.

These held:

- Three accounts with few rights sent 110 statements that were refused. Eight were logged first, and none was approved.
- A successor was cut off in a takeover, so two members held the change and the third voided it. Both were rebuilt unaided, all three called the ID void, and no read showed the change.
- At level 3, beside a member of 0f3f3aec, changes went through, and one that lost its primary was void on all.
- A switchover or an orderly stop let a change finish that was waiting for the answers to its approval.
