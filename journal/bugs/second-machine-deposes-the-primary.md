# A former machine with the primary's number deposed it

A former machine of a member was switched on by mistake. It had no vote, but the member lost the lease whenever it led: 9 times in 30 s if it was preferred.
It was known before, and a reviewer of the log showed it at da5c29de.

Any survey with the leader's number was taken for a sign that the leader had rebooted. The answers went to the real member, so that survey never ended.
Now only a survey from the incarnation that holds the vote ends the lease.

The test is `leases::a_former_machine_with_the_leaders_number_does_not_end_its_lease_and_a_reboot_of_the_leader_does`.

**Cost.** If a leader comes back at once under a new incarnation, its survey no longer hastens the end of its lease.
