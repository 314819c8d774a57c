# While one store was down, a log-only member never got its vote back

**Found by** an independent test of the log.

**Problem.** Of three full and two log-only members, a full one was down and a log-only one lost its disk. That one copied the log, and stayed without a vote. The next failure stopped all writes.

**Cause.** A fifth vote waited for three copies, and there were two stores. And a leader that had restarted knew of no trimming, so it wanted a log from position 0.

**This is open.** The fix below was undone.

**Attempt.** A log-only member's vote waits for the copies of the stores that run, and not for a store that is down. It has caught up, too, if its log reaches as far back as that of each voter that answers.
Such a vote takes no copy away, and trimming then waits for at least as many stores as before.

We looked for a proof that the absent store holds a copy, and found none that outlasts a change of leader. It does hold one if the layout is only being restored. It may not if that store has never been rebuilt, and the log-only
member is new. Then the data is on as many disks as before the vote, but not in every majority of the five. Status reports the copies.

**Cost.** None was measured.

**Tests.** `known-bugs/log-only-member-never-regains-its-vote.py`.

## An independent test of the fix

It lost a commit. One of three stores was off, and the logs were trimmed beyond it. Two log-only members were added, and both got votes. Two lost disks of five then took every copy.

The attempt was undone whole, with its two stories in the simulator. The membership records neither that a member has voted before, nor how far trimming was allowed without a store, and a safe fix needs both.
`fixed-bugs/log-only-vote-lets-a-minority-take-all-copies.py` guards against the loss.
