# Verify raised a false alarm during an upgrade from 4d1d0fb

While builds were mixed, `synod verify` stopped at the owner's account, in which later builds spell out fields that are at their defaults. The configured users' rights differ between the builds too.
A reviewer of operations found it at da5c29de.

While a store is of that build, the command now passes over the accounts that each start makes, with a warning for each, as the members' own comparison always does. Leaving the fields
out of the sum was no way: it would then have differed from that of da5c29de.

Test: `verify::beside_an_older_build_the_accounts_that_each_start_makes_hide_no_row`. It tells the comparison that there is such a build, so it cannot be run without the fix. With a real build of 4d1d0fb the alarm came before the fix, and not after it.

Cost: until the last such member is upgraded, a true difference in `[[users]]` is only a warning.
