# A forced recovery threw away the survivor's commits

The only member left had every commit in its store, but its log's folder was older. `member force --yes` warned, and gave the payment up. If that log was
trimmed, it refused, and nothing could use the rows. The plan counts a store that is ahead of every log as no copy. It was known before, and a reviewer of the journal showed it at da5c29de.

`member force` now refuses while a store that answers is ahead of the forced log, or a kept member's store does not answer, unless it is given `--give-up-rows`.
`--adopt` takes a stopped store's folder, of either engine. It copies and checks the rows, and founds a cluster with them as a restore does. That also serves when every log is lost.

The tests are `given_up_rows::rows_that_outlive_every_log_found_a_cluster`, one for each engine.

**Cost.** The rows go on in a new cluster, with new certificates and a new archive, and the old IDs read `forgotten`. A recovery with a store down needs one more word.

Forcing the old cluster from the store was not built. It would take a base with made-up slots and epochs, and the membership and the outcomes of the missing stretch are gone.

**The attack** played the case to its end on both engines, with the log whole and trimmed, and with the survivor as the former primary. The payment was on all three members of the new cluster each time.
MariaDB rows that were killed during a copying `ALTER TABLE` were adopted as they were before it. But the command still passed over the store of a member that had joined after the
survivor's log ends. It now minds every store that answers: `given_up_rows::a_force_minds_the_store_of_a_member_that_its_log_has_never_heard_of`.
