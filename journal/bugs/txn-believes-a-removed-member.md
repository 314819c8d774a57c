# `synod txn` believed a removed member

After `member remove --config`, the removed member was forced by its keeper. `synod txn` then called a committed payment `aborted`, and status
named that member as the primary. A poll took the highest epoch, and a removal with `--config` wrote no `revocations`.

A poll now judges its answers [as a router does](session-stays-on-a-removed-member.md), by the certificate that each log node showed. One that is
not believed counts as giving no answer, for every command and for backups. A newcomer is asked at every address that is given for it.
An order or a lookup is not put to a member that alone says that it was forced, unless `forced-epoch` records that. `member remove --config` adds the
removal to the `revocations` beside its own CA file.

The test is `access::strays::a_command_believes_the_members_that_tell_of_a_removal`.

**Cost.** After a recovery to one member, another operator needs `forced-epoch` to give orders until a second member is back. `member remove --config` fails at its
end if it cannot write beside the CA file. Speed was not measured.

**What is left.** Status and backups still take a removed member's word if their folder lacks the revocation and no member that knows of it answers.
