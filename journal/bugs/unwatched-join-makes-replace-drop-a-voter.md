# After an unwatched join, `member replace` dropped a voter

**Found by** a review of [an earlier fix](interrupted-add-adds-two-members.md).

**Problem.** `member replace 3` was interrupted, and member 4 joined by itself. The operator kept both, and removed member 2. A later `member replace 3` took member 4 for its newcomer, and left two voters.

**Cause.** The note of an unfinished command held for ever.

**Fix.** The note names the members that the command leaves alone. If those have changed and the newcomer is in the cluster, the command refuses before any change, and asks for a number.
Ignoring the note instead would add a member too many after two interrupted commands side by side. If the members are unchanged, the command still finishes the earlier one, with as many voters as that was to leave.

**Cost.** One more run of the command in that case.

**Tests.** The script of this name in `tests/fixed-bugs`.
