# A void makes a later cascade take other payments

**Found by** an independent test of voids. It is open.

**Problem.** An account's payments are moved, and the empty account is deleted. The move is voided. The members then apply the deletion, whose cascade takes the payments, and none stops. A voided `DROP FOREIGN KEY` does the same.

**Cause.** The log has no rows of a cascade. The search for dependents relies on a missed one stopping the members, which a cascade does not.

**What failed.** A record maps the tables that it may cascade to. We took a deletion for a dependent if it maps, without rows, a table in which the void brings rows back. After a voided drop of a constraint, whose parent the log does not name, we took every deletion. Both cases of the script passed.

An independent test of that fix then lost 6 of 6 unrelated payments in three ways: the constraint was a `CHECK`, the table was mapped for a trigger, or the parent was another. The old bug takes the deletion of that very parent, and the new one took any deletion, so it was undone.

**What is left to try.** Only a store knows the foreign keys, and a row's former parent. The command would have to ask one that has stopped before the record.

**Tests.** `tests/known-bugs/void-makes-a-later-cascade-take-other-rows.py`. `tests/fixed-bugs/void-takes-payments-that-no-cascade-reaches.py` guards against the failed fix.
