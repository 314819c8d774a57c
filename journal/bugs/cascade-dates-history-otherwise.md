# A cascade gave each member another history

**How it showed.** It was a known issue; the record does not say who first found it. After a cascade into a system-versioned table, the child's `row_end` differed on each member. An update of the parent and then its deletion stopped a replica with 1761, once in about 110 tries.
Only an earlier build could make such a table.

**Cause.** A write set has no rows of a cascade. Each member's InnoDB dates them by the clock of its own thread.

**Fix.** A change of a parent that could cascade into such a table gets 1451, also at the end of a chain of cascades. The error names the key to drop. `synod check` names the table, as before.

**Test.** `mariadb::legacy::inherited::a_cascade_leaves_the_same_history_on_all_members`.

**Cost.** Those deletions and changes of keys fail until the key is dropped, even for a parent without children. A parent that is system-versioned itself cannot be updated, if its deletions cascade.
History that already differs stays so, and a primary of an earlier build still adds to it.
