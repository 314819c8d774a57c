# After the void of an `ALTER`, a later row had another value

**Found by** an independent test of the fixes to `dispute void`.

**How it showed.** A NULL became the default, a `UUID` an `INET6`, and a plain value a generated one. Each read `committed`.

**Cause.** The void of a result could leave its dependents out, since members were to stop at them. They cannot see those differences.

**Fix.** Every void of a schema change with dependents demands `--with-dependents`.

**Options that lost.** Appliers could compare the bits for NULL, but a table map has nothing on the other two cases.

**Cost.** Rows that would have fitted the old columns go too. To keep them, trust the primary.

**Test.** The script of this name in `tests/fixed-bugs`.
