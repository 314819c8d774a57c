# An orderly reboot waited for a learner that never ran

**Found by** an independent test of the log.

**Problem.** Two voters had a learner that was yet to be deployed, as in the middle of replacing a log-only member. An orderly reboot of one voter stopped all writes until somebody vouched.

**Cause.** A node took no [token](../orderly-reboots.md) below three voters, since a majority is then everybody. But with an even number of voters, a survey's "everybody" includes the learners.

**Fix.** One of two voters takes a token too, if there is a third member that may vote. The argument is the same: a whole survey asks the other voter, which is the issuer.

**Cost.** In that state a restart without a reboot waits for the other voter's answer, without which nothing is committed anyway.

**Tests.** `fixed-bugs/reboot-waits-for-a-learner-that-never-ran.py`. The simulator's script `one_of_two_voters_reboots_beside_a_learner_...` also starts that disk a second time, when it must not vote.
