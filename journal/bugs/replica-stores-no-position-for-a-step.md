# Replicas reported as flushed a position that they had never stored

Found by a tester of the core. The log ended in 3,500 steps of a sequence and was trimmed. One member was lost and the other two servers were restarted.
They started at positions 7 and 13, where they had reported 3507, and the cluster never served again.

**Cause.** InnoDB stores a transaction's position along with its undo log, and a sequence's row has none. Only the primary stored a step's position, by a record of its own.

**Fix.** Whatever commits without an undo record has its position stored before it leaves the commit order, be it a session's or an applier's. So the rule does not ask what kind of record that is.

**Siblings.** Schema changes, their results and void records store their positions themselves. Some twenty kinds of transaction that change nothing in the end, by a savepoint, `IGNORE`,
an equal value or a temporary table, put no write set of their own in the log.

**Test.** `mariadb::commit::sequences::every_member_recovers_the_position_of_a_step`.

**Cost.** A replica writes one more small change to InnoDB's redo log for a step, as the primary always did.
