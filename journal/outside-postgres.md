# Taking the outside check to PostgreSQL

The outside check spoke only MySQL's protocol, so PostgreSQL's promises were checked only by the harness that was written with the engine.

## One judge, three dialects

A second checker would have had its own idea of each promise. So the clients record the same events on every engine, with MariaDB's error numbers, and `check.py` judges them alike.
A SQLSTATE that has no number breaks "only documented errors". The port was written from the manual and the server's answers.

| Problem | Choice |
|---|---|
| psycopg's cursors drop the answers that came before an error. The check must know whether `COMMIT` was answered | Requests go through psycopg's binding of libpq |
| The log holds WAL, and shows no rows | Each commit has an entry under its client's ID, so entries are matched with writes by ID. The position that the client was told, and the order within each list, test that match |
| The replay on SQLite needs commits to be in a serial order. InnoDB's gap locks give that, but PostgreSQL locks nothing where a statement finds no row. `SERIALIZABLE` promises some order, not that of the commits | Guarded payments lock their account first, and changes of the parents take an advisory lock |
| The workload deadlocks several times a second, and the server looks for that after a second, which would pass for a gap in writes | `deadlock_timeout` is 10 ms for the clients' role |
| The server is not the store's process | A pause stops both. Four new faults hit only one of them |
| The server runs under another account, which may not reach the run's folder | The library that slows or fails syncs, and its flags, are in the run's own `/run` |

## That it can fail

Each run had three members, seed 2, and one or two faults.

| Build | Broken |
|---|---|
| 3394f2f1 with the planted bug `no-gate` | B1, B2, B6, B9, B15 and seven more: acknowledged commits were missing, and reads showed what was never agreed |
| 3394f2f1 with `no-barrier` | D37: a deposed primary had written unchosen WAL, and was rebuilt |
| 46296382, with no planted bug | B3, B10, D7 and D15: a replica's snapshot lacked commits below the position that it reported. (D28 broke too, by a mistake in the check's own SQL.) 7b860d7b had made those positions exact by the time of the next run, which found none |

## What the check had missed on MariaDB

Its schema changes all take an ID first, so that their outcome can be looked up. Such a change is never built online, so no run had played a build. `builds.py` now does.
Its first version passed without building anything: it set the time limit with `SET STATEMENT`, which is refused with 1235, and a hostile request may get any error. That refusal now breaks D94.
