# `prune` kept only a wrong backup

**Found by** an independent test of backups.

**Problem.** Of a confirmed backup and two suspect ones, `prune --keep 1` left the last.

**Cause.** Any older backup counted as a witness, even a suspect one of the same member. `restore` had been mended for just this, but had its own copy of the rule, as did `verify`.

**Fix.** The three commands share [one module](../../crates/tools/cli/src/commands/witness.rs). A suspect backup bears out nothing, and one that is not trusted can only speak against another.
For `prune` the oldest witness decides, and a whole log is the oldest. It used to ask the newest, so two copies with one fault displaced the right one.

That left no way out if the oldest is the wrong one: its evidence is the same. So a trusted backup of another member that agrees with the kept one overrules it.
"Drop a backup only once it has borne out a kept one" was not taken word for word. A place without an archiver could then never be pruned. There a confirmed backup still replaces the others.

**Cost.** A place's first `prune` replays the whole log if it has that. A cluster of one whose oldest backup is wrong needs a new place.

**Test.** `tests/fixed-bugs/prune-keeps-only-a-wrong-backup.py`, and `witnesses::confirmed_backups_that_share_a_fault_...`.
