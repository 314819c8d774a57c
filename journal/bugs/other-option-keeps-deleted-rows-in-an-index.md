# A changed option kept deleted rows in an index, and misled restores

**Found by** independent tests of [the comparison of options](other-options-make-members-differ.md) and of backups.

**Problem.** A MariaDB member with another `div_precision_increment` served a deleted row through an index on a virtual column. So did one with another time zone. After all members had changed such an option, a restore replayed a later `ALTER TABLE` under the backup's, and computed other amounts.

**Cause.** Those values are in no record and no index, and the manual let an operator change them.

**Fix.** A start compares its options with the store's record of the last start, which 97bbc832 keeps too. It refuses a change of `div_precision_increment`, `default_week_format` or `default_regex_flags`. Each can be set in a session.
Another zone is ordinary, so that is refused only while an index depends on it. The record is now replaced durably, or a power cut could have brought a false refusal. Logging the values would be a new format, and would not help the indexes.

**Cost.** Those three cannot be changed in a cluster that has tables. The refusal says how to correct a member that differs from the rest. A store without that record, as on a new disk, takes any options. `sql_mode`, `old_mode` and `lc_time_names` can still be changed.

**Tests.** In `tests/fixed-bugs`: `other-option-keeps-deleted-rows-in-an-index.py`, `other-time-zone-keeps-deleted-rows-in-an-index.py` and `restore-replays-under-the-backups-old-options.py`.
