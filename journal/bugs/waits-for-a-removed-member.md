# All members waited for a removed one

The power failed within a second of `synod member remove`, which left an even number of voters. All came back, and waited for ever for the removed member. A reviewer of the log found it at da5c29de.

The chosen point is saved lazily, so the removal looked unchosen, and its member might have held a decision. Now a node saves as soon as it knows that a voter's removal is chosen,
and the command answers only after the leader has. A survey believes any answer that shows the removal to be chosen, and not only that with the highest log.

The test is `removals::nobody_waits_for_a_member_whose_removal_was_chosen_just_before_a_power_cut`.

**Cost.** One more save on each member for each removal. After a power cut before the command has answered, the member may still be waited for.

A second reading looked for an earlier membership that is equal. There is none: a removal raises the revocation also without certificates, and a vote that is only withdrawn leaves nobody `leaving`.
