# A backup of a wrong member replaced the right one

**How it showed.** A backup came from a replica with a wrong row. The members later outvoted that replica. `verify` passed, `prune` deleted the right
backup, and a restore had the wrong balance without a word. A reviewer of operations found it at da5c29de.

**Cause.** A backup was believed on the word of one member. The archive never heard of the comparison, and no trial compared any rows.

**Fix.** There are two witnesses. `follow` and `create` note in the catalog whether a later pass has confirmed the rows that a backup came from, or whether those have
differed or were replaced first (`backup/src/standing.rs`). A restore avoids a suspect backup, and says so whenever it uses one that is not confirmed.
And `verify` and `prune` replay an older backup up to the newer, and compare the sums of their tables (`runtime/src/sums.rs`). That needs no cluster.

Neither is enough alone. Sums cannot tell which of two backups is wrong, and the comparison may be off, or not have got to the row yet.

A restore of an unconfirmed backup [compares it too](restore-has-an-unnoticed-wrong-row.md).
`prune` goes on as before if an unconfirmed backup can be compared with no other, and none stands better.

**Tests.** `backup::witnesses::a_backup_needs_a_second_witness_on_*`, on both engines, and `a_backup_that_nothing_vouches_for_does_not_replace_a_better_one` in the crate `synod-backup`.

**Cost.** `verify` sums all rows up to twice for each backup. `prune` restores two backups instead of one. Neither was measured.
A member that is rebuilt for any reason makes its unconfirmed backups suspect, and a restore then replays more log. Without an archiver, `prune` may keep more than it was asked to.
Format: two fields of a backup in the catalog, which earlier builds keep.

**Attack.** It found another way for `prune` to drop the right backup. If the wrong row's table was dropped before the pass, the members confirmed the wrong backup, and it was
compared with none. Now it is compared with the last confirmed one (`a_backup_is_compared_even_if_it_is_confirmed`). The fix had also made one damaged segment after the oldest backup
end all pruning, unless a backup was confirmed. Now the next older backup is asked. If none can be compared and a sound one stands better, nothing is dropped
(`damage_to_the_log_costs_no_confirmed_backup_and_does_not_end_pruning`). That also holds if the rows cannot be summed, which has no test.
 Under load, `verify` raised no false alarm on partitions, history, cascades, a sequence or a schema change. Archives that da5c29de had written or was writing were
verified, pruned, continued and restored by this build on both engines, and the other way round.
