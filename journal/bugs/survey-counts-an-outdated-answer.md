# A survey counted an answer from before a repair

This was found by reading, and shown in the simulator. It was not played on real processes. Who found it was not recorded.

Three of five members chose a payment, and two of their disks went back. The first surveyed, and the second answered without the payment. The second then finished its own survey, out of
the first one's reach. Now the third disk was lost, and answered too. The first had heard from everybody, voted again without the payment, and made a majority with the two that never had
it. No more than two disks were ever forgetful at once.

The cause was that a survey kept its answers for as long as it lasted, while the argument for "everybody" needs them to hold at one moment. Now each disk in doubt must have known the boots of
all the others when it answered. A request carries the witnesses of those that have answered, and its answer repeats them. [The argument](../../crates/log/paxos/src/election/survey.rs) has the rule.

The test is `the_answers_of_everybody_do_not_suffice_if_one_disk_was_repaired_before_another_was_lost`, among the simulator's scripts. Before the fix, the oracle found the payment missing.
`a_survey_ends_after_a_power_cut_to_all_that_cost_two_disks` shows that the wait ends.

**The attack** cut the power to four and five voters, with a learner, a removed member, lost disks and repeated reboots. At first, requests and answers carried the whole table of witnesses. With
full tables, those of former disks then pushed out the boots that were waited for, and surveys did not end though all were up. `every_survey_ends_after_a_power_cut_to_all` showed that. Only the
answerers' witnesses travel now, whatever the table holds.

**Cost.** With four or more voters, a survey after a power cut to several may take one more heartbeat. A member that answers and then goes down may have to be waited for, or vouched for.
No message has a new field.

**During an upgrade.** At first the rule held only from format level 3, since an earlier build sends only its voters' witnesses, and may be waited for in vain. It now holds at every level.
`nor_do_they_before_the_upgrade_is_finished` lost the payment before that. The cost: after a power cut to most of four or more voters, a member of da5c29de that has no vote or has lost its disk can keep
the others waiting until it is upgraded, or they are vouched for. Such a member's own survey still has the bug, which only its upgrade can mend.

A tester of this fix cut the power 20 times to five members, of which none to four ran da5c29de, and emptied up to two disks. No commit was lost. Writes waited in the 7 cases where a member of that build
was empty and the others of it were no majority, and went on once it was upgraded. Status then suggests the network, so the runbook names the case.
