# One of two stores could be removed

**How it showed.** With two full members and a log-only one, `member add --no-start` and then `member remove` left one voting store.

**Cause.** The rule that full members outnumber log-only ones counts members, also one that has never run. Beside log-only members a removal needed copies on only half of the voters, which is one of two.

**Fix.** Removing a store now also takes more copies than there are log-only members. A whole majority, as elsewhere, would stop three and two from being mended after the loss of two stores.
The test is `a_full_member_that_has_never_started_does_not_stand_in_for_one_of_two_stores`.
