# An interrupted `member replace` forgot the log-only member

**Found by** an independent test of the operator's commands.

**Problem.** `member replace` of a log-only member was killed just after the removal. Run again, it succeeded and added nobody or, with `--with`, added a full member.

**Cause.** A log-only member is removed first, and its kind goes with it. The second run took the removal to be the last step.

**Fix.** The [note](interrupted-add-adds-two-members.md) with the newcomer's number and kind is written before the removal.

**Cost.** None beyond that note's.

**Tests.** `fixed-bugs/interrupted-replace-forgets-the-log-only-member.py`, also with the case `with`.
