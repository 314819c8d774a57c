# Two cut-overs at once found two clusters

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it shows.** Two clusters are laid out from one server, and `synod cut-over` runs for each. One run stalls after its last check, and overwrites the other's closing. Both clusters take writes.

**Cause.** They share the slots, so each run takes their progress for its own. The check and the closing are separate sessions.

**Tried.** The layout is refused while a slot is active. That stopped the script as it was written, which now starts both clusters after both layouts.

**Fix.** A member streams under a name with its cluster's ID, and only such a stream counts. The closing takes an advisory lock, and looks in `pg_file_settings` for another's in the same session.
With that alone, a cut-over was refused whenever the other cluster took the slot at the restart. So the command now ends such a stream if its own member is waiting.

**Cost.** The cluster that is not cut over may fall behind for good.

**Test.** The script of this name in `tests/fixed-bugs`.
