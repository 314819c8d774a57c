# A deposed primary took its own commit for the confirmed one

A strong read on MariaDB asked the majority for a position, and waited until InnoDB had committed that. With early commit, a deposed primary's InnoDB can have a commit of its own there, which the log never chose.
The read then went ahead without the successor's commits. The gate stopped answers from rows, but not `SHOW TABLES` or `information_schema`. Only the check of the session's role stopped those. No release had this.

[A reviewer](../checking-early-commit.md) suspected it from reading. It is real, but needs a stall. The thread that ends the role is not the one that asks for confirmations, and it has about a round trip's lead.
So the test's library can park that thread just before it ends the role (`lasting-role`). We did not try to win the race without that.

A read now also waits until the confirmed position counts as chosen in this process. A term raises that only for its own chosen commits, and nothing raises it once one was abandoned.
Comparing the confirmation's epoch with the session's would have worked too, but only for sessions that have a term. The cost is that a read on the primary may wait a moment for the news of a commit that the log node has already sent.

Without the fix, all nine reads of `a_deposed_primary_answers_no_strong_read_however_late_its_role_ends` were answered. That build had the [finer gate](../gate-by-row.md), with which rows would have got out too.
