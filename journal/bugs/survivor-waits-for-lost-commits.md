# A forced member never took writes, as its store waited for commits that were lost

**How it showed.** A tester of [another fix](given-up-members-outbid-a-force.md) found it, because that fix's test failed in 4 runs of 10. It takes only a plain force, also on da5c29de.
A member came back behind the others, which died before it had their entries. `synod member force` succeeded, but the cluster had no primary.

**Cause.** A store that starts asks once how far the log reaches, and serves when its rows are there. The recovery had given that position up, and a log without a primary never grows.

**Fix.** The store asks again after each lease period. That costs one question in each, while it catches up.

**Test.** `force::a_survivor_whose_store_was_catching_up_with_lost_commits_takes_writes`.
