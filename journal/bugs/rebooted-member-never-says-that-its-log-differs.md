# A rebooted member never said that its log differs

Two of three disks were rolled back, and the third member's chosen entries contradicted theirs. After a restart it stopped and said so. After a reboot it fetched their log
again and again, and said nothing. A reviewer of the log found it at da5c29de.

**Cause.** A rebooted member hears no leader until it has fetched the best log. There, a contradiction ended only the attempt, unless the member had been given up.

**Fix.** It stops at any contradiction, as a follower does. That costs nothing.

**Test.** `differences::a_rebooted_member_stops_if_the_log_that_it_fetches_contradicts_what_it_has_chosen`, in the simulator's scripts.

**The attack** found that this could stop a healthy member for good. The holder of the best log started again on an older disk between describing that log and sending it, and then ended in
an entry that was never chosen. Now only the boot that described a log can contradict with it. The test is `a_rebooted_member_does_not_stop_for_a_log_that_has_gone_back_since_it_was_described`.
