# Nothing noticed a member's old sequence

**Found by** a review of the manual's caveats.

**Problem.** One MariaDB disk lost the last write of a sequence. `synod verify` passed, a backup of that member was confirmed, and both gave used values again.

**Cause.** Sequences were left out of the comparison. InnoDB keeps no versions of their rows, so no snapshot holds them still.

**Fix.** With its list of tables, a store names each sequence's state, and the latest position that this can be from. If states differ, all take a snapshot beyond those positions and read again. A state that is the same both times is the state at that snapshot, so a difference that lasts is real, and is voted on as a row is.
They are read in a session of their own. A replica locks a sequence for each step, which would end the snapshot's transaction.

**Cost.** One query for each sequence in each pass. A sequence that steps between the two readings is passed over, and that step writes its whole state on every member. So a primary that starts from an old state and gives values before the next pass still repeats some, as with any old page. A backup's sequence that steps after the copy is mended only by the archive's log. Nothing is compared while a store of 97bbc832 takes part.

**Tests.** The script of this name in `tests/fixed-bugs`, `backup-has-a-wrong-sequence.py` and `busy-sequences-raise-no-alarm.py`.

## An independent test of the fix

The fix raised false alarms. Beside a loop of `NEXTVAL` and `ALTER SEQUENCE ... RESTART`, `synod verify` named a difference in 19 of 238 runs, and the continuous comparison did too. In one of four plays a sound member was outvoted and rebuilt.
A restart between the two readings brought a state back, and lay between two snapshots, so it disturbed neither. Each reading now names the store's last schema change, and fails if that is beyond its snapshot. If the two differ, the sequences wait for the next pass.
The test is `tests/fixed-bugs/restarted-sequence-outvotes-a-sound-member.py`.
