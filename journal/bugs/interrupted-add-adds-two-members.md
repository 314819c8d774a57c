# An interrupted `member add` added two members

**Found by** an independent test of the operator's commands.

**Problem.** `member add` or `replace` without a number, interrupted and run again, chose the next number, and left a learner that never ran.

**Cause.** Nothing in the cluster tells a second run from an order for one more member.

**Fix.** From before its first change until it has finished, the command keeps a note beside the operator's file, such as `admin.toml.adding-4`. A run with the same host and kind goes on from that.
Taking any learner without a vote for the unfinished one would have broken `member add --no-start` twice in a row, and would have missed a newcomer that has got its vote meanwhile.

**Cost.** A run from another copy of the folder does not see the note. Nor is there one if the folder is read-only, and the command then says which number to give.

**Tests.** `fixed-bugs/interrupted-add-adds-two-members.py`.

## An independent test of the fix

The note outlived a joining that `member wait` had seen through. The next `member add` then added nobody, and a much later `member replace` removed a voter and added none.

`member wait` now removes the note. One still stays if the operator runs neither command again, and the next run of the same command takes it up, [unless the members have changed](unwatched-join-makes-replace-drop-a-voter.md).
The scripts are `fixed-bugs/stale-note-makes-member-add-add-nobody.py` and `fixed-bugs/stale-note-makes-replace-drop-a-voter.py`.
