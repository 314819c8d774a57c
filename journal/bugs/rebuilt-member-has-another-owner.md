# In a cluster from 4d1d0fb, a rebuilt member had another owner's account

**How it showed.** `synod verify` failed once a member of such a cluster was rebuilt from the log. It named the account `root@localhost`, which had `"auth_or":[{}]` on that member alone.
With that mended, it named a grant of a role to `root`, which again only that member had. A reviewer found the first by upgrading a stopped cluster, and the recorded folders found the second.

**Cause.** 4d1d0fb made the owner's account anew at each start, outside the log. That dropped the empty list that the server's installer leaves, and all that statements had granted to the owner, such as each role that it had created.
Later builds alter the account in place, so new rows keep both.

**Fix.** Each start gives `root` the empty list if it lacks one, unless the cluster was founded with rows, in which case no member ever starts from new ones, or 0f3f3aec has run on the rows.
And the record in which a primary logs its users now has its grants to accounts on `localhost`. A member that has replayed old statements about accounts takes them.

**An option that was rejected.** Removing the empty list at each start is the obvious fix. But every cluster of 0f3f3aec has it and compares it, so `verify` would fail in the middle of each rolling upgrade.
Leaving it out of the comparison has the same flaw.

The first fix added the list to all rows. In a cluster that 4d1d0fb founded and 0f3f3aec took over, `verify` then failed from the first upgraded member to the last.
That is certain to happen, while a rebuild from the start of so old a log is rare. `a_start_leaves_the_account_of_root_as_the_last_release_had_it` fails with that fix.

**Test.** `promises::older_folders::recorded::level_1_on_mariadb::the_folders_open_whole` failed in each of the two ways.

**Cost.** One statement at each start, and a few lines in a rare record. Not measured.

**What is left.** If 0f3f3aec has already logged the users of such a cluster, that record lacks the grants, and a member that is rebuilt from the start of the log still gets the owner's old ones. The owner has every privilege anyway.
Granting the same again through the log makes the members alike. In such a cluster that member also has the empty list alone, as it had under 0f3f3aec.
