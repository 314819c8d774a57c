# A member that was outvoted twice went on serving

**How it showed.** A member was outvoted in a row, rebuilt, and outvoted in the same row again. It went on giving the wrong balance, also to strong
reads, and after a failover as the primary. A reviewer of the runtime found it at da5c29de.

**Cause.** To spare its disk, a member that still kept rows from the same difference dropped the charge without a trial.

**Fix.** It holds the trial all the same, and notes the verdict among its rows. It then withdraws and does not stand, also after a restart. Only
the rebuild waits, until the operator has removed the rows from the first time.

**Test.** `witnesses::a_member_that_is_outvoted_again_serves_nothing_on_*`, on both engines.

**Cost.** Availability: that member is out until an operator acts, also if the difference is a false alarm that a rebuild does not end.

**Attack.** On MariaDB the member was made the primary before its second fault. Its open sessions were ended and another member took over. With both other stores killed it still served nothing.
