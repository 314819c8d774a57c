# A restarted primary forgot a deadlock

**How it showed.** A dispute had stopped the writes. One stopped store went down and the primary restarted. It then acknowledged payments on top of the disputed record, which a void would undo.
It was known before, and a reviewer of the runtime showed it at da5c29de.

**Cause.** A store kept the others' objections only in memory, and a store that is down cannot repeat its own.

**Fix.** Each store saves the unsettled objections in its folder before it acts on them, and counts them again when it starts. A ruling, a removal or that member's next answer ends one.

**Test.** `runbook::disputes::a_restarted_primary_remembers_a_deadlock_on_the_row_store`, and the same on MariaDB.

**Cost.** A small file, `objections`, and two syncs each time that it changes. If a dispute was settled while a store was down, that store may refuse writes until it has heard so.
