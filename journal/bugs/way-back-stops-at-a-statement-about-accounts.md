# The way back stopped at a statement about accounts

**Found by.** An independent test of moving in.

**Problem.** The closed server stopped following if it had `sql_safe_updates`, or if it had `replicate_wild_do_table` and lacked the account. Its own replica stopped at a statement in a versioned comment.

**Cause.** Such a statement now comes in a block, between two procedures. Their `UPDATE`s use no key. A replica applies no filter inside a block. And it logs the inner statement from its first word, so with only the end of the comment.

**Fix.** The procedures turn `sql_safe_updates` off. The block reads the filter itself, and runs the statement only if there is none, or if it names `mysql` or `%` as a database. The marks of versioned comments are blanked.

**Cost.** A closed server with a filter gets no changes of accounts, like any replica with one.

**Tests.** `tests/fixed-bugs/way-back-stops-at-a-statement-about-accounts.py`. `way-back-takes-accounts-from-any-session.py` tries the block under several modes and character sets.
