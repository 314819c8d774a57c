# What came of the leads

The independent tests of 97bbc832 each ended with leads that they had no time for. Two later tests tried those at bc67e875.
A named script is in tests/fixed-bugs or tests/known-bugs, and was played once. "By hand" is one throwaway run. "Known" means that it was a known issue at that commit.

## Clients, commits and the log

| Lead | What was tried | Result |
|---|---|---|
| A rejoined primary drops a prepared transaction | `deposed-primary-drops-a-prepared-transaction.py` | Gone |
| A cut-off primary answers reads once it has an xid | `postgres-deposed-primary-reads-stale-rows.py`, default case | Gone |
| `nextval`, or an undone write, reads `committed` | Both by hand, among 16 shapes | Gone. A temporary table and a rule still do it: `postgres-scratch-table-makes-a-decline-read-committed.py` |
| `UPDATE ... RETURNING` takes a value that an unchosen `DELETE` freed | By hand, on a cut-off primary | Gone: no answer, then closed |
| Without a majority a cancel does not return | By hand, through the router | Still so: 3.2 s at a lease of 6 s. No false answer |
| pgJDBC splits a batch | `postgres-split-batch-reads-committed.py`, `postgres-batch-with-keys-reads-committed.py` | `unclear` for a long batch. Still `committed` with keys (known) |
| `postgres_fdw` commits for a fenced session | By hand: a lookup between the write and `COMMIT` | `unclear`, which is true. **New** beside it: `postgres-foreign-commit-ends-in-57014.py` |
| PostgreSQL 16 to 18 | Not tried | |
| A dropped database can be chosen | `dropped-database-can-be-chosen.py`; 29 other shapes on a cut-off replica and primary | Known. **New:** `row-store-denies-an-acknowledged-table.py` |
| A binlog reader gets 1236 from the first log node | `restart-strands-a-binlog-reader.py` | Known |
| A switchover holds cancels | `postgres-cancel-is-lost.py` | **Shown:** `postgres-cancel-is-lost.py` |
| `tail` omits a `LIKE temporary`'s columns, and what a failed `DROP` took | By hand, on MariaDB | Still so: only the statement, and `"error": 1051`. No script |
| Other drivers across faults | pgJDBC, Connector/J 2.7 and four Node drivers | Held |
| Voids and forces | `tail --follow` through a force. No void | **Shown:** `tail-skips-commits-after-a-force.py` |
| Connector/J 3, Debezium, mixed releases | At 92187778: a binlog replica, `tail` and both ports of the router through the 144 faults of "All at once" below, and 31 cases of PHP's PDO and mysqli against a stock server. Not Connector/J 3 or Debezium, for lack of a Maven repository | Held. The row store differed only in turning autocommit back on for a persistent connection's next user |
| A rebuild takes a standby's rows | `rebuild-takes-a-standbys-wrong-row.py` | Known |
| `member replace` of a log-only member | `interrupted-replace-forgets-the-log-only-member.py` | Known |
| Four full and three log-only members get stuck | `log-only-member-that-returns-first-blocks-all-votes.py` | Known |
| A store dies early in a dispute | `store-that-dies-in-a-dispute-stops-writes-for-good.py` | Known |
| Power cuts that lose writes, wrong clocks | At 92187778, on all engines: ext4 disks shut down without a flush, and clocks that jump by -10 minutes to 40 days, beside payments, reads and lookups | Held |
| A MariaDB member called its rows damaged | 42 faults beside 637 rounds of `CREATE` and `DROP` or `TRUNCATE`. No lost writes or disk faults | Not seen |
| The exact limits of size | Row store: 100,000 and 100,001 rows; 63, 64 and 65 MiB | Exact. But 1197 undoes only its statement, and `COMMIT` then commits the rest. That fits row-store.md, and not the promise that it leaves nothing |
| A full `/dev/shm` | PostgreSQL, with a crash of the primary | 0 of 614 payments lost. The crashed member waited for room |
| No free inodes | PostgreSQL and the row store, on all disks at once | 0 of 435 lost, and all came back with room and `synod up`. Meanwhile there is no primary, and log nodes exit, against guarantee 22. No script |
| A slot on a deposed primary | `postgres-slot-outlives-its-term.py`, `postgres-returning-slot-skips-rows.py` | Gone |
| Separate disks for log and store | At 92187778, on all engines: each disk cut, frozen, filled, emptied, rolled back or swapped by itself, also amid changes of members | Held. **New:** `log-disk-hides-that-a-force-took-writes.py` |
| A write that fails to be prepared keeps its ID | `unprepared-write-keeps-its-id.py`; 1111, 1193, 1367 and 1582 by hand on the row store | Gone |
| A procedure spends the ID that it returns | `procedure-spends-the-id-that-it-returns.py` | Gone: `unclear` |
| A `CALL`'s count shows an unchosen row | `call-counts-an-unchosen-row.py` | Known |
| A wait at the gate has no limit | `read-at-the-gate-ignores-its-limit.py` | Known: 23.7 s |
| A disk that fills at once ends all log nodes | Only with inodes, above | Alike |
| `CONCAT` or `IFNULL` of text and a binary literal | By hand, on the row store | Still bytes, with the right value |
| `LOAD DATA LOCAL`, streamed values | MariaDB: each once well, once cut off, twice with both peers frozen | 8 of 8 answers, IDs and rows agreed |
| 1180 was never produced | Two Java recipes through 42 faults. 1180s were not counted | Each of 39,934 payments made once |
| Events beside a lost primary | `failover-loses-an-event.py` | Known |
| Batches in the binary protocol | Connector/J with `useServerPrepStmts`, in that run. No cursors, compression or power cuts | Held |
| A frozen primary's session answers in the next epoch | `session-outlives-its-primary.py` | Known |
| A session lasts from `recovering` to `replica` | Not tried: it names no loss or wrong answer | |
| A lost primary is rebuilt after small changes | The 42 faults above | No alarm |
| `EXPLAIN UPDATE` spends an ID; `SET b = b` reads `committed` | By hand; `unchanged-row-reads-committed.py` | Gone; known |
| `ANALYZE` gives 1213 to a cascade | By hand, with an idle transaction | Not seen: it committed whole |
| `/health/primary` passes on another member | Polled every 20 ms in five fault runs: 32,320 passes | Not seen. The one quick return, after 0.9 s, did not overlap, and fits two switchovers |
| `DO LAST_INSERT_ID(f())` is too low on a replica | 1,499 times just after a commit; `do-hides-a-change-of-role.py` | Not seen |
| A deletion misses its index entry on an odd member | `other-option-keeps-deleted-rows-in-an-index.py` | Known |
| A read spreads an old page on PostgreSQL | `postgres-lost-write-spreads-to-all.py`, default case | Not seen |

## Backups, moving in and members

| Lead | What was tried | Result |
|---|---|---|
| `create` killed in its comparison | Killed and run again | Copies anew, and the first stays unconfirmed. No loss |
| `verify` passes a suspect backup | Its script | Fixed |
| A lost `DROP DATABASE` reads `aborted` | Its script | Fixed |
| A prepared transaction hangs a restore | Its script | Refused with advice |
| Two paths cut a gap | Its script | Fixed |
| Events in a rolling upgrade | Made under each release's primary | The same on all members |
| Buckets | Three fault runs, with errors and lost answers | Held |
| Full disks | A place of 6 MB | `create` keeps retrying. `prune` and the restore were right |
| Voids and forces with an archive | Five voids, a force on each engine. At 92187778, seven more forces, and seven voids beside keys | Forces held. **New:** `void-makes-a-later-cascade-take-other-rows.py` |
| Upgrades of PostgreSQL | 16 faults, with rollbacks | Held |
| All at once; older folders | At 92187778: 144 faults on three engines, most of which moved one or all members to or from 97bbc832, stopped or killed. Archives of both releases. No folder from before 97bbc832 | 0 of 33,755 payments lost. **New:** `backup-that-ends-in-a-schema-change-hangs-a-restore.py` |
| Adopting anew; following again after a restart; two folders; `'*'` | Their four scripts | Fixed |
| `.cache` | A cut-over | Still refuses. No loss |
| Logical slots | A cut-over | Still left behind without a word |
| No keepalive | Not tried: it names a hang, and no loss or wrong answer | |
| `add` or `replace` without a number | Killed and run again | `interrupted-add-adds-two-members.py` |
| `remove --config synod.toml` | Run | Refused only after 60 s |
| A mistake in the options file | Reload and switchover | Still healthy, and then that member is down |
| Voids on the row store | Five shapes | `void-of-a-part-stops-at-every-later-part.py`. No wrong row |
| Abandoning a force | Not run | A known issue |
| `cert renew`, dashboard, alerts | Not tried | |
| The "trimmed" message | At 92187778, with a member down | **New:** `tail-hangs-at-a-trimmed-position.py`, `archiver-hangs-at-a-trimmed-position.py` |
| Contradicting logs | At 92187778, by hand on the row store: two logs of three put back and vouched for, a payment, and then the third returns | The two lose their votes, and writes stop. A force would keep only the third's side, and refuses for the others' rows. No log was marked `contradicted` |
| Void of an early part | First, middle and the last two | `void-of-a-part-stops-at-every-later-part.py` |
| Void of a `DROP` and the next `CREATE` | With a later payment, and a restore | Held: the payment is named and void |
| Removing the last good copy on PostgreSQL | Removal beside two doubted copies | Refused. No loss |
| Trimming on doubted rows | Its script | Fixed. By hand at 92187778, a store that had stopped at a record kept the log whole too. Overruled rows were not tried |
| A kill or a trigger beside reordering | 1,093 `KILL QUERY`s, and a trigger that reads `ROW_COUNT()`, beside 18,798 payments | Answers and rows agreed. A kill that is merely missed would not show |
| A rebuild from a wrong standby on PostgreSQL | Not run | A known issue |
| A silent member's clock | At 92187778, by hand: a replica is 25 s ahead and crashes, and then the other is as far ahead | The dead one still counts, so commits are 25 s ahead, and status blames the primary's right clock. It takes two wrong clocks within an hour. No script |
| `archive_command`; `pg_dumpall` | Not run | Known issues |
| First extensions, direct I/O, failover slots, decoding on a replica | Not tried: the last three need PostgreSQL 16 or 17. On 15, at 92187778, a subscription in the cluster met 38 faults, and a slot's reader 4 | Both held |
| Torn maps, lost writes, old files, slots, `pg_multixact`, a quiet log | Their six scripts | Fixed |
| `ON COMMIT DROP`; `pg_commit_ts` | Not run | Known issues |
| Orphans after OIDs wrap; a large `NOTIFY` | Not tried | |

## Not tried yet

These came of the tests of 92187778 and of the fixes after it. Each suspects a loss or a wrong answer, and none has been shown on the real system.

| Lead | Why it is suspected |
|---|---|
| After a void, `ON DELETE SET NULL` and `ON UPDATE CASCADE` rewrite rows that nobody voided | The log has no rows of those either, as of [a cascading deletion](bugs/void-makes-a-later-cascade-take-other-rows.md) |
| A restore prefers a wrong replay to a confirmed backup, after a change of `sql_mode`, or in an archive from before such changes [were refused](bugs/other-option-keeps-deleted-rows-in-an-index.md) | It was shown for `div_precision_increment`. The fix keeps that from changing, and `hold_against_the_log` still lets the log win |
| A payment commits on another server after its lookup, through `dblink_send_query` or behind a cancel | A lookup [waits only until the request ends](bugs/postgres-foreign-payment-commits-after-unclear.md) |
| A MariaDB member serves an old page after a power cut has taken its note back too, or under `O_DIRECT_NO_FSYNC` | [A note](bugs/old-page-allows-an-overdraft.md) is written only after a sync of its page, and is not synced itself |
| Versions overlap on a unique key other than the primary one | [The check](bugs/history-has-two-rows-with-one-key.md) knows only the primary key |
| A session on a recovering member still hears a later role | [The race](bugs/recovering-session-outlives-its-role.md) was mended by reading, and no script shows it |
| A MariaDB member aborts at each start after a power cut, with encrypted and `FULLTEXT` tables | One got signal 6 nine times, and then came back by itself. Its log was lost, and about 60 more faults did not repeat it. [The search at a start](bugs/second-fulltext-index-after-a-crash-empties-the-first.md) is not ruled out |
