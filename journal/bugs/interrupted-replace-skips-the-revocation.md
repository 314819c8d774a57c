# An interrupted replacement never wrote the revocation

`synod member replace` was killed just after the old member had left. Run again, it said that there was no such member. The `revocations` files and `[[peers]]` were never updated,
so deploying them did not shut that member out. A reviewer of operations found it at da5c29de.

`replace` and `remove` now go on if the member is out and the files do not say so: the folder still has it, or with `--config`, the log has revoked more of it than the file beside the CA has.
Without `--with`, `replace` then adds no further member.

Test: `membership::a_replacement_that_has_lost_the_old_member_still_records_its_revocation`.

Cost: none.
