# A forced recovery let a removed member back in

A member was removed with `--config` while another was down, and the cluster was later forced from that other. The removed member was switched on,
got all rows, and voted. Only the lost logs had the removal. It was known before, and a reviewer of the journal showed it at da5c29de.

The removal is now [recorded beside the operator's CA file](txn-believes-a-removed-member.md). The order to force carries all that the operator
knows to be revoked, and the forced membership has it in the same record. The member stays listed without a vote, and is refused, until it is removed again.

The test is `access::strays::a_force_from_a_log_that_missed_a_removal_keeps_that_member_out`.

**Cost.** The order has an added field, which a log node of an earlier build drops.

**The attack** found that the binlog server asked every listed member, and served that member's own commits once its keeper had forced it. It now asks no member that has no vote
and whose number has been removed: `mariadb::binlog::refusals::no_record_is_taken_from_a_removed_member_that_a_forced_membership_still_lists`.
