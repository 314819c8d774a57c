# What one server knows and the others do not

**Decision (2027-01-05, holds):** when a schema change ends otherwise on one member, we remove the private state that caused it, or take the primary's word where
the digest can check the result. The comparison of outcomes is loosened only for a number that a member cannot know.

## The problem

The [SQL fuzzer](sql-fuzzer.md) failed 9 of about 600 seeds because a change ended otherwise on a replica than on the primary. That costs a member its rows, or stops all writes.
With 40 as the weight of `schema_step` and the members' folders in memory, 5 of about 160 seeds failed so, or ended with different definitions.
After all but the fifth of these mends, 1 of about 310 such seeds did, and that showed the fifth. The `DROP TRIGGER` was by far the most common.

| the private state | what happened | now |
|---|---|---|
| the table cache | The parser takes a kill for the end of a trigger's text. A reader's time limit left a table cached with broken triggers, and the applier got that | An interrupted statement closes its tables |
| what a statement read before its turn | `DROP TRIGGER` had looked up a table that the change before it renamed or dropped | It gets 1213 if that change touched a trigger's file |
| InnoDB's dictionary | A failed `RENAME TABLE` moved a foreign key to another parent and changed no file, so it was void | A failure is void only if the keys are as they were |
| InnoDB's cache of that | A void `TRUNCATE` made an ill-fitting key seem to fit in the primary's cache, so only replicas refused the next `ALTER` of its parent | That `TRUNCATE` is refused. For other ways to such a cache, replicas run the change again without `foreign_key_checks` |
| the same | A void `ALTER` that copied the child lost such a key, and the primary then took rows that replicas refused with 1452 | That copy is refused |
| a temporary table | Replicas copy what `SHOW CREATE TABLE` prints, which lacks a stale name, or under `ANSI` the character set | The copy must equal its rehearsal's |
| a list of warnings | The next primary logged its applier's last warning as the error | It logs the first error that was raised |
| a crash | A recovery took an `ALTER` for a success that had failed after it took effect | Such an outcome agrees with any that had an effect |

## Options that lost

- **The primary's applier runs every change, and the session only waits.** No session's state could then matter. But that would have mended only the second and the sixth
  row, and the applier would wait for the session's own `LOCK TABLES`.
- **Replicas never check foreign keys.** `ADD FOREIGN KEY` then takes another way through the server than on the primary, and a replica's orphaned row would pass. So
  only a change that a key's definition has stopped is run again, and only if the result has a digest.
- **Appliers pass over 1452 for a key that does not fit.** I built that, and writes went on. But the primary still lacked the key, so the comparison found it different.
- **Any two failures agree.** A `CREATE USER` of several accounts can fail halfway, and no digest covers accounts.
- **Close the unused tables before each change.** Payments on the primary get the broken triggers too.

## What I got wrong

I thought that the `TRUNCATE` took the key out of the cache. It links the key to its parent instead, so the primary also took rows that replicas refused.
I took the broken trigger for a torn file, and the `DROP TRIGGER` for a stored program that ran twice. My first two hooks for closing a table missed partitioned ones, since that
engine passes neither on. One seed (20136), in which one replica alone found other definitions, is not traced.
