# A recovery could cut the log, and forget why

A seed of the storage's tests of damage showed a folder that had lost accepted entries, and kept its vote. It takes a crash in a skip, another in the recovery, and then damage to one state file.
One of the project's tests found the bug.

The first crash left the skip in one copy of the state. Recovery cut the log before it wrote the other, which then vouched for the shorter log. It now writes both copies first,
under the same sequence number, so that a folder which was rolled back looks no newer.

The test is `crashes::a_skip_that_a_recovery_has_begun_is_not_forgotten_with_one_copy_of_the_state`.

**Cost.** Two more syncs in a recovery that finds a skip under way.
