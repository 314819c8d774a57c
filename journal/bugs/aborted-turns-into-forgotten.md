# An `aborted` ID turns into `forgotten` (open)

**How it shows.** An ID reads `aborted`, and the log is trimmed. Two members of three are lost, the survivor's files of outcomes are damaged, and the cluster is forced.
The ID then reads `forgotten`.

**Cause.** An ID is `aborted` if it is not among the chosen ones. Once the log is trimmed, only the members' files of outcomes list those, and here all three copies are gone.

**Why no fix is possible.** Take two histories that differ only in whether that ID was chosen, for an update that a later one overwrote. The rows are the same in both, and
the entries that differed are trimmed. The survivor's checksums differ, but it lacks the entries to test them against. So it cannot tell the two apart, and `forgotten` is the only answer that is true of both.
Another copy on the same disk would outlast some damage, but not damage to all of it. That was not built.

**Test.** [The script](../../tests/known-bugs/aborted-turns-into-forgotten.py), which is expected to fail.
