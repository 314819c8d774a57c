# `synod txn` believed a removed member

After `member remove --config`, the removed member was forced by its keeper. `synod txn` then called a committed payment `aborted`, and status
named that member as the primary. A poll took the highest epoch, and a removal with `--config` wrote no `revocations`. A reviewer of the journal found it at da5c29de.

A poll now judges its answers [as a router does](session-stays-on-a-removed-member.md), by the certificate that each log node showed. One that is
not believed counts as giving no answer, for every command and for backups. A newcomer is asked at every address that is given for it.
An order or a lookup is not put to a member that alone says that it was forced, unless `forced-epoch` records that. `member remove --config` adds the
removal to the `revocations` beside its own CA file.

The test is `access::strays::a_command_believes_the_members_that_tell_of_a_removal`.

**Cost.** After a recovery to one member, another operator needs `forced-epoch` to give orders until a second member is back. `member remove --config` fails at its
end if it cannot write beside the CA file. Speed was not measured.

**The attack** found that readers of the log forgot what they had heard. While the informed members were away, a running archiver asked the removed member, and exited. `tail --follow`
went back to given-up members and printed their commits, and it tried its last log node again without judging it. A `Remote` now remembers each member's answer, as a router does, and
backups and `tail` do not take a lone member's word that it was forced. So an archiver or a backup that starts after a recovery to one member needs `forced-epoch` too. The tests are
`readers_of_the_log_stay_off_a_removed_member_while_the_others_are_away` and `a_reader_that_has_followed_a_recovery_does_not_go_back`.

`fleet status` asked only the first member in its file, and so named a removed one as the primary though all members were up. It now polls everybody if that member's
membership lacks one of the file's. The test is `a_removed_member_does_not_speak_for_its_cluster_in_a_fleet`.

Status still took a removed member's word if its folder lacked the revocation and no member that knew of it answered. It now names no primary then, and says why, as do `fleet status` and the dashboard.
So after a real recovery to one member they say `unavailable` until they have `forced-epoch` or a second member is back. The test is `status_does_not_take_a_removed_members_word_while_the_others_are_away`.
An attack forced a cluster in one folder to one member: status named the primary at once, by each of the folder's files, and `member wait` saw the second member back.

**A second attack** found that a restored cluster, whose epochs look forced, was no longer believed once it was shrunk to one voter: `member remove` ended in an error, and so did
`txn`, `tail` and backups. A cluster that is founded in a new era now has `forced-epoch` from the start: `backup::restoring::a_restored_cluster_is_still_believed_when_one_voter_is_left`.
