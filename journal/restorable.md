# What "restorable" rests on

Decided on 2027-01-05, and it holds: a point is called restorable only after it has been restored, the catalog is kept twice, and
the server that replays is set up as a replica is.

## The problem

A review with the code in view broke the archive in seven ways, each with a script. `backup verify` passed an archive that could not be
restored after any `EVENT` statement, after a newer user's `SET PASSWORD`, or with a page that had gone bad before it was archived. One
flipped bit in the catalog lost every backup, and an older catalog restored 5 of 25 commits without a word. An archiver without its mount
began a new archive, and the log was trimmed. `prune` deleted the good backup for a damaged one.

## Verify restores

Checksums show that a file is what was written. They cannot show that a server starts on it, or that the log applies. So `verify` calls
the code of `synod restore`, and throws the rows away. The check of checksums stays as `--checksums-only`, and neither it nor `list`
uses the word.

| which backups | cost at 2 TB, with seven backups | |
|---|---|---|
| Each, to the end of the log | 14 TB, and four weeks of log | the log is replayed up to seven times |
| Only the newest | 2 TB | says nothing of yesterday's log, which is where a mistake is |
| **Each, up to the next good one** | 14 TB, and the week's log once | chosen. `--last 2` is the daily form: 4 TB and a day's log |

One backup is restored at a time, so the scratch folder needs room for one. It is `/var/tmp` and not `/tmp`, which is often in memory.
Many clusters may share it, so a scratch folder is locked while in use, and the next command removes one that is not.

`prune` restores the oldest backup that stays before it drops another. It also replays the log up to the next backup, since sound pages can
hold a wrong row, which only a before image shows. A mark in the catalog, left by `verify`, would have saved that
restore. But the mark would be a week old when it is used, and `verify` would need the right to write.

A replay on MariaDB sums long runs of write sets up, and a sum showed the applier only each row's first before image. So `verify` passed a
record that replicas had refused, and a restore to a point just after it failed. A run whose images do not follow from each other is now
applied as it is.

## The catalog is kept twice

| option | why not |
|---|---|
| Rebuild it from a listing | A listing cannot show that the newest segment is gone, so a restore would stop short in silence |
| A new file for each revision | Losing the newest looks just like a change that never happened, unless that too is written twice |
| Ask the cluster where the archive ends | A restore must work when the cluster is gone |
| **Two files with a revision, of which the higher counts** | chosen |

A change is acted on only once it is in both, so either is enough. It costs a second write and two more reads for each segment. If both
are out of date, a segment that begins beyond their end shows it, and the end is refused. Both out of date by just one segment look
like an archiver that was killed, and are taken so.

The cluster already knew each place and how far it had got, so no ID was added for the missing mount: a writer refuses a place that holds
less than the cluster was told.

## The server that replays

It differed from a replica in five ways. Two were in the review, and the rest came from asking what else a statement could notice.

| difference | now |
|---|---|
| Events were `DISABLED`, which also refuses statements about them | The option is gone. The backup's events are stored as a replica stores them, so none runs |
| It lacked the operator's options, such as `lower_case_table_names` or `innodb_page_size` | They travel in the backup, as the server had read them, less secrets |
| It did not make Synod's functions | It does |
| It was never scrubbed | It runs a member's scrub before the first record |
| It lacks the configured users that are newer than the backup | That cannot be removed: see below |

Configured users are made outside the log. Putting their names into each schema change would make the replay exact, but would not help
an archive that exists, and changes a format that every member reads. The restored cluster drops those users anyway. So a statement whose
outcome differs only by an error about accounts gives a warning. A statement that fails for want of a definer, or of a definer's right, is run again
while every definer has an account with all rights. A new user's second view is enough for that, and so is a view by a user who could
only read at the time of the backup.

## Wrong guesses

- That the server drops an event whose time has passed as it starts, before the log could alter it. Its source reads so, but in two trials it did not.
- That the applier's error names the missing definer. It has only numbers, so the definers are looked up.
- That a `GRANT` to two accounts, one of them missing, still reaches the other. It reaches only those before the missing one, and so does a `REVOKE`. A stand-in for the account would not mend the latter, since it lacks the right. So that is a [known issue](../README.md#known-issues).
- That `CHECK TABLE` or `CHECKSUM TABLE` fails on a damaged page of a compressed long value. Both succeed, the second with another sum, and
  InnoDB only writes a line to its log. So the restore reads that log.
- That `innodb_sys_tablespaces` says which tables are compressed. Just after a start it did not list the table, so the files' first pages are read.
