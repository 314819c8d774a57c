# A cut-over closed a server for a cluster that did not follow it

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it showed.** A second cluster was laid out while the first followed. The server was closed for the second, and no side took writes.

**Cause.** Both use the slots `synod_N`, so the command took the first one's progress for the second's.

**Fix.** The layout is refused while such a slot is active, before it changes that server.

**Mended later.** Clusters [still share the slots](two-cut-overs-at-once-found-two-clusters.md) if the first is down while the second is laid out, and is started later.

**Test.** The script of this name in `tests/fixed-bugs`.
