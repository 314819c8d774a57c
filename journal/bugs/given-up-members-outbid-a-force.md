# Members that were given up outbid the recovery, and overwrote its commit

**How it showed.** The test `access::strays::nobody_is_led_back_to_members_that_were_given_up` found it, once. One member of three was forced to go on alone, acknowledged a payment, and crashed.
The other two came back and formed a second cluster. When the first returned, it followed them, and the payment was gone.

**Cause.** Its higher promise deposed their leader. They elected another before it had answered the probe, and so counted the old voters, but in an epoch above the one that they had just heard of.
It had not yet saved that its forced entries were chosen, so it cut them like any others.

**Fix.** A member no longer outbids an epoch of a later era on hearing of it. It does so only in an election whose probe that peer has answered, which counts the voters of the highest log,
or once an answer has shown that the peer's log is of no later era, as after a force that failed.

**Tests.** In `forcing`: `members_that_were_given_up_do_not_outbid_the_recovery_that_they_hear_of`, and `a_member_that_has_promised_a_failed_force_is_led_again_though_it_answers_late`.

**Cost.** After a force that failed, it can take one more election until a member that had promised its epoch is led again. No format has changed. Members of da5c29de still outbid.
By reading, if a force has opened its log on one member and the other kept one then dies, the first keeps deposing the old majority's leaders until it is stopped or forced again.

**What is left.** A member that has promised an epoch of the recovery without getting any of its log can still lead a majority of the old voters above it, while no holder of that log answers.
A tester of this fix found that it need not have been given up: a kept member that lags will do. A holder that had saved the forced entries as chosen then stops as diverged, and any other cuts them.
Both are tests in `forcing` that are expected to fail: `a_member_that_was_given_up_and_has_only_a_heartbeat_of_the_recovery_does_not_outbid_it` and
`a_kept_member_without_the_forced_log_does_not_help_the_others_to_outbid_it`. No fix has been tried. Such a member's disk looks as it does after a force that failed, when it must go on.
