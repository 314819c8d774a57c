# Vouching took 20 s to fail without a majority

**How it showed.** It was a known issue. With two of three members down, `synod member vouch` waited for 20 s, and then did not say how many were up.

**Cause.** It gave every survey the same time to end, though none can end in a minority.

**Fix.** It waits for 3 s if no majority of the voters answers, and says how many did. Failing at once was rejected, since a voter may be just starting. What it sends is unchanged.

**Test.** `promises::old_voters::vouching_without_a_majority_says_how_many_voters_answer`. It checks the message, and not the time.

**Cost.** An operator who reaches only a minority gets an error if the survey takes over 3 s. The survey goes on.
