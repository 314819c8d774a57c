# A backup waited for a position that a force had given up

**How it showed.** A force now refuses while the given-up members run. So the test of a backup that is copied across a force had to power its source off.
`synod backup create` then said for a minute that no replica was up to date, and failed. Nothing was lost.

**Cause.** The command remembers the position that its backup must reach. It forgot that position only if a *finished* copy turned out to be given up.
A copy that was broken off left it in place, and the forced log was shorter.

**Fix.** It forgets the position whenever its generation has changed. Doing so when an unfinished backup's rows turn out to be given up would have
missed a force that comes before the first file is listed.

**Test.** `backup::interruptions::a_backup_whose_member_is_powered_off_and_given_up_starts_over`, which failed as above. It costs nothing.
