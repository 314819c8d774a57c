# Open: two cut-overs at once found two clusters

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it shows.** Two clusters are laid out from one server, and `synod cut-over` runs for each. One run stalls after its last check, and overwrites the other's closing. Both clusters take writes.

**Cause.** They share the slots, so each run takes their progress for its own. The check and the closing are separate sessions.

**Tried.** The layout is refused while a slot is active. That stopped the script as it was written, which now starts both clusters after both layouts.

**Left to try.** Put the cluster's ID in the streams' names, and check and close in one session under an advisory lock.

**Test.** The script of this name in `tests/known-bugs`.
