# `synod txn` failed beside a frozen member

**Found by** an independent test of the second fixes to transaction IDs.

**How it showed.** With one member of three frozen and a short log, the command could not look up the newest payment, whatever its `--wait`.

**Cause.** [Its search](txn-calls-a-failed-change-committed.md) began among trimmed records. A log node waits for a silent peer before it says that those are gone, and that took longer than a request may.

**Fix.** The search [goes backwards, for a second at a time](txn-fails-after-a-load.md), and reads all of the node's own records before it asks for older ones.

**Test.** That script in `tests/fixed-bugs`.
