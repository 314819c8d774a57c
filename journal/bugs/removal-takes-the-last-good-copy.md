# A removal took the last rows that could serve

**Found by** an independent test that followed up leads about the log.

**Problem.** Both replicas were overruled, stopped at a record, or copies of running stores, and the primary's machine was down. Status showed `copy yes` for both. `member remove` of the primary succeeded, and said to delete its folder. Nothing was served again.

**Cause.** A store reported how far its engine had flushed, whatever it thought of those rows. The leader's count of copies, its leave to trim and status all rest on that one number.

**Fix.** Rows count as a copy only while they could serve. Each cycle of the supervisor reports nothing flushed until [it has vetted them](../../crates/engines/runtime/src/supervisor/vetting.rs): they are no torn copy, have stopped at no record, contradict no ruling, were given up by no force, and are not ahead of their log node.
A forced recovery no longer counts torn or overruled rows either.

| Option | Verdict |
|---|---|
| Count rows only while the store serves | Simplest, but a store that is catching up would count for nothing. Beside a member that is down, no log would be trimmed just when it grows fastest. Not built |
| Count no doubted rows at all | A stopped store's copy waits for every peer, and a peer that is gone must be removed first. That removal would wait for the copy, for ever. So those still count |
| Vet once a cycle | Kept. Whatever condemns the rows ends the cycle, so no other place has to remember this |

**Cost.** After each attachment a store counts for nothing during two questions to its log node. If the only sound rows are gone for good, the operator must void the record or vouch for a copy before that member can be removed.

**Test.** `tests/fixed-bugs/removal-takes-the-last-good-copy.py`, in three cases.
