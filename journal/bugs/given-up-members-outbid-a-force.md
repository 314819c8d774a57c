# Members that were given up outbid the recovery, and overwrote its commit

**The fix** is that a force founds a new generation, and that two generations never talk: see [the decision](../force.md#generations). The rules that the rest of this
file describes were tried first, one after another, and are all gone. So are the tests that it names, except where said here.

**Its tests.** `force::generations` plays it on real processes of both engines, without TLS, so that no revocation helps. In the simulator's `forcing` they are
`members_that_were_never_powered_off_go_on_apart_and_neither_side_loses_anything` and `a_kept_member_without_the_forced_log_does_not_help_the_others_to_outbid_it`.
`access::strays::a_router_that_sees_a_removed_member_being_forced_does_not_follow_it` was an expected failure, and now passes unchanged.
With the handshake's comparison, the probe of the ports and the refusal of an old log taken out, the tests of the second cluster, of the fence, of the runbook and of that router all failed.

**The wrong guess** behind all the earlier fixes was that given-up members should be able to come back by themselves. That is what made the two histories meet.

## What was tried before

**How it showed.** The test `access::strays::nobody_is_led_back_to_members_that_were_given_up` found it, once. One member of three was forced to go on alone, acknowledged a payment, and crashed.
The other two came back and formed a second cluster. When the first returned, it followed them, and the payment was gone.

**Cause.** Its higher promise deposed their leader. They elected another before it had answered the probe, and so counted the old voters, but in an epoch above the one that they had just heard of.
It had not yet saved that its forced entries were chosen, so it cut them like any others.

**Fix.** A member no longer outbids an epoch of a later era on hearing of it. It does so only in an election whose probe that peer has answered, which counts the voters of the highest log,
or once an answer has shown that the peer's log is of no later era, as after a force that failed.

**Tests.** In `forcing`: `members_that_were_given_up_do_not_outbid_the_recovery_that_they_hear_of`, and `a_member_that_has_promised_a_failed_force_is_led_again_though_it_answers_late`.

**Cost.** After a force that failed, it can take one more election until a member that had promised its epoch is led again. No format has changed. Members of da5c29de still outbid.
By reading, if a force has opened its log on one member and the other kept one then dies, the first keeps deposing the old majority's leaders until it is stopped or forced again.

**A second way.** A tester of this fix found that a member can promise an epoch of the recovery without getting any of its log, be it one that was given up or a kept one that lags.
While no holder of that log answers, it can lead a majority of the old voters above it. A holder that had saved the forced entries as chosen then stopped as diverged, and any other cut them.
That election cannot be forbidden, since such a member's disk looks as it does after a force that failed, when it must go on.

**Its fix.** Epochs no longer decide between such logs. A member whose log has a transaction after a recovery takes no slice that lacks that recovery. It ignores that log from then on, and stands.
Its own slices then stop the other side as given up, whatever epoch that has reached, so they set their logs and rows aside. Neither side cuts anything.
Nor does a member of a forced or restored cluster trim on a leader's word before that has compared their logs.

**Its tests.** In `forcing`: `a_member_that_was_given_up_and_has_only_a_heartbeat_of_the_recovery_does_not_outbid_it`, `a_kept_member_without_the_forced_log_does_not_help_the_others_to_outbid_it`,
`a_rival_of_the_recovery_is_given_up_and_neither_side_cuts_anything`, `a_recovery_that_has_committed_nothing_does_not_stop_its_rival` and `a_holder_of_the_recovery_takes_no_permission_to_trim_from_a_rival_s_heartbeat`.

**Its cost.** A holder that meets such a log waits a lease period for each of its epochs. No format has changed. What the other side has acknowledged is only in its `diverged-*` folders.
No fix can keep both histories: a majority of the old voters that has heard of no force cannot know of it. So the runbook says to bring them back one at a time.

**The stores.** A tester of this fix found, on both engines, that a replica on the other side kept its rows when its log was set aside, and answered strong reads from them while status called it a replica.
A running store checked its rows only if the log had gone on to a later era than theirs, and these were of the recovery's own era. In a cluster that has been forced or restored, it now checks them after every election,
and before the first strong read in each epoch. That costs three questions to its own log node. An archiver's check gains the same.
`force::members_that_have_outbid_a_recovery_set_their_logs_and_rows_aside` plays the whole case on real processes, and fails without this.

**Routers.** The same tester found that routers follow the other side while the holders are down, since its epoch is higher and of the same era. Their clients then read without the recovery's commits,
and their own are given up later. A view now names the last recovery that its log may have, and the last that a transaction follows. A router or a command that has heard of the latter, or has `forced-epoch`,
believes no member whose epoch is higher and whose log surely has neither that recovery nor a later one. The oldest row of the epoch table stands for whatever was forgotten or inherited.
`force` records the forced epoch itself, and not that of an election which has followed it. The binlog server also takes no log whose epoch table skips the epoch of its route:
while a holder answered without a majority, it read the other side's, and stopped a replica that had the recovery's commit. That showed while this fix was tried on real processes.
The tests are `force::whoever_knows_of_a_recovery_does_not_follow_members_that_have_outbid_it` and `source::tests::a_log_that_has_outbid_the_chosen_epoch_is_not_read`.

That costs two added fields, and such a router leads nowhere until a holder is back. If the recovery had no transaction yet, the other side's log stands, but `forced-epoch` cannot say so: it must then be deleted.

**An earlier build.** If the other side ran da5c29de, the holder stopped, and the recovery's commits read `aborted`. That build lists its own skip of eras as a fork. A fork now counts only if a recovery can have its epoch.
On real processes the holder then went on with its commit, while the old members' log nodes stopped, and their stores refused sessions. They do not set their data aside by themselves.
The test is `forcing::a_rival_of_an_earlier_build_does_not_stop_the_recovery`.

**A second force.** The tester suspected this by reading. With members of both sides at hand, the command chose the other side's higher log. It did name the holder's commits as lost, and asked for `--give-up-rows`.
It now believes the holder, and gives the others up. If no holder answers, the other side can still be forced. A holder that returned then took that log for an heir of its own, since it was forced from a higher one,
and cut what it had not saved as chosen. It now sets its log aside whenever a slice lacks its recovery: `forcing::a_holder_of_the_recovery_cuts_nothing_when_its_rival_is_forced`.

A tester of this fix found that the command still chose the other side's log if that ran an earlier build, whose views name no recovery. It now goes by the epoch tables too, which also show a member that has yet to save
its epoch as chosen. And it gave up the other side's acknowledged commits without naming them, since it had struck out that store's answer. It names that store again, and asks for `--give-up-rows`.
The tests are `force::a_second_force_goes_on_from_the_holder_of_the_first_and_names_the_rival_s_rows` and `only_a_log_that_has_outbid_the_recovery_in_use_is_left_out`.

**A record of a later epoch.** A tester of this fix found that a router followed the other side, though it had seen the recovery, if `forced-epoch` held an election after it. Earlier builds wrote that, and commands advised it.
Such a record no longer hides what the views say, and the advice names the recovery's own epoch. By itself it still does not keep anybody from the other side. The test of the routers has this case too.

**What is left.** Whoever knows nothing of the recovery still follows the other side, and so does everybody if that runs da5c29de, whose views name no recovery.
`forcing::a_rival_commits_nothing_while_the_holders_of_the_recovery_are_down` is expected to fail. No member can prevent that, as said above.
By reading, a binlog server can still reach it while the only holder that answers has restarted without saving that the recovery is chosen, since its route then has an older epoch.
An archiver and a binlog replica that had followed it were played on MariaDB. When the holder returned, the archiver stopped and said that its archive holds what was given up, and the replica got error 1236. Both keep what they had taken.
