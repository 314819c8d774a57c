# A crash in some plain schema changes cost the member its rows

**Found by** an independent check of the record.

**Problem.** A member was rebuilt after a crash in `CREATE FULLTEXT INDEX`, `CREATE SPATIAL INDEX` or `ALTER ONLINE TABLE`, and in any change while some partitioned table had a hyphen in its name.

**Cause.** The list of atomic statements lacked those spellings. A file with `@` in its name counted as named by every statement, and a change of a partitioned table is not atomic.

**Fix.** The last two are listed, since the server runs each as an `ALTER TABLE` that was listed already. A partitioned table counts only if the statement has the start of its name, up to the first character that the server spells out.

**A failed attempt.** `CREATE FULLTEXT INDEX` was listed too. An independent test of the fix showed that the member then loses recent rows from the table's other full-text index, in silence, so it is rebuilt again.
Any second such index after a crash did that, however it was spelled, until [a later fix](second-fulltext-index-after-a-crash-empties-the-first.md).

**Not fixed.** A partitioned table still counts if a column or any other word has its name, or if its name begins with such a character. Telling those apart takes the server's own list of tables, and a wrong guess would keep half a change.
`tests/known-bugs/crash-beside-a-partitioned-namesake-costs-the-rows.py` shows it.

**Cost.** None known.

**Tests.** `tests/fixed-bugs/crash-in-a-plain-change-costs-the-rows.py`. `crash-in-a-second-fulltext-index-empties-the-first.py`, beside it, fails with the attempt.
