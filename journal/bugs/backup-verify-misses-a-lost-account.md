# `backup verify` missed a lost account that had a former user's name

**Found by** a review of [the comparison of accounts](backup-with-a-wrong-routine-passes.md).

**Problem.** A configured user was dropped, and SQL made an account of that name. A member lost it, and its next backup passed.

**Cause.** The member's note that it had dropped that user excused the name for ever.

**Fix.** Soon after each schema change and each start, a member deletes the notes of names that have an account again and no entry. A user keeps its entry until it is dropped, so a note that is just being made stays.

**Cost.** One query after each schema change, at most twice a second. An account that is lost within that half second is still excused.

**Test.** `tests/fixed-bugs/backup-verify-misses-a-lost-account.py`.
