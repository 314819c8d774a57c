# A prefix of a NOPAD CHAR in an index hides rows, and stops replicas

**Found by** an independent test with random tables.

**Problem.** A search by such an index missed a row, in a query and on replicas. A stock server does the same.

**Cause.** Probably the stored prefix and the one that is looked for are padded differently. That was not traced.

**Fix.** No change may leave a table with such an index, and `synod check` names those that exist.

**Cost.** A table that has one already stays at risk until the index is dropped, and takes no other change.

**Tests.** `tests/fixed-bugs/nopad-prefix-key-stops-all-writes.py`, `tests/fixed-bugs/nopad-unique-key-hides-a-row.py`.
