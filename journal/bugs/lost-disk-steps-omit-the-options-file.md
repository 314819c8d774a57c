# The steps for a lost disk left out the options file

**Found by** an independent test of the runbooks.

**Problem.** A member with an `options_file` never started on a disk that was replaced by the runbook.

**Cause and fix.** The runbook copied two names, and now copies [the member's whole folder](new-disk-after-a-force-never-rejoins.md).

**Cost.** None.

**Tests.** `fixed-bugs/lost-disk-steps-omit-the-options-file.py`.
