# A wrong member and its copy outvoted the right one

**How it showed.** One replica had a wrong balance. The other lost its disk, and copied it. The two outvoted the primary, which set its rows aside,
and all three then gave the wrong balance. The same happened on a record that the wrong member wrote after the copy. A reviewer of the runtime found it at da5c29de.

**Cause.** Both counts took each voter for a witness. The count of a record left a copy out only for the records before its checkpoint.

**Fix.** Rows carry their donors, and their donor's donors (`runtime/src/lineage.rs`). Both counts take members that share an origin for one vote.
A copy gets a vote of its own from a whole pass, begun after the copy, that finds no difference at all. A member of another origin must be in each of its steps,
or else all members, since then nobody is left who could have better rows. Tables that were renamed or redefined meanwhile are compared first.
A copy ends the rest before the next pass (`compare/clearing.rs`), so that it does not wait up to a day for its vote.

To give a copy no vote at all would have been simpler. But a copy and a member of another origin are two sound witnesses against the donor itself, and
no pass would ever clear the copy while that difference lasted.

**Tests.** `witnesses::a_copy_has_no_vote_in_a_comparison_on_*` and `witnesses::a_copy_has_no_vote_on_a_later_record_on_*`, on both engines.
`witnesses::a_member_that_is_outvoted_again_serves_nothing_on_*` ends with a cleared copy that votes, and
`witnesses::a_copy_does_not_wait_for_the_rest_between_two_passes` shows the rest being ended.

**Cost.** Availability: from a rebuild to the end of the next whole pass, which is one pass and what is left of the one under way, the third of three members is not
outvoted by itself, and an operator decides. With the comparison off that lasts. In a comparison a store of an earlier build is no second witness to anybody,
and one of those still counts in its old way. Format: five added fields, and no level. Speed: a rebuild brings up to three passes forward; not measured.

**Attack.** A MariaDB cluster was upgraded from da5c29de one member at a time, with a wrong row at each stage. A wrong member of the old build was rebuilt. A wrong one of this build was not while one
of the other two was old, as the cost says, and was once all were upgraded. Copies that the old build had made were cleared.

The fix had a bug of its own. While a voter was down and a table had been made since, no copy was ever cleared, since new tables wait for all voters. A pass among
those that are there now clears a copy if no schema has changed beside it. `runbook::repairing_a_store_that_differs` waited 90 s in vain without that.
