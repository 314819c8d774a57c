# A backup had a damaged view that was never summed

**Found by** a review of the checksums of views and triggers.

**Problem.** A view's file was damaged on a member that had no sums yet, as after an upgrade. The member took it as it was, and its backup passed.

**Cause.** The first sums trusted the files.

**Fix.** The server writes an MD5 of the query into a view's file. A view that does not fit it counts as altered from the start, so that member sends no copy, and says which view to make anew.
A trigger's file, and the rest of a view's, have no checksum. For those only the other members, an older backup or the log can tell.

**Cost.** A view whose file was edited by hand before an adoption stops all backups and rebuilds until it is dropped and made anew.

**Test.** `tests/fixed-bugs/backup-has-a-view-that-was-never-summed.py`.
