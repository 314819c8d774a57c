# `synod tail` did not say whether a failed schema change took effect

**Found by** an independent test of the operator's tools.

**Problem.** `DROP TABLE gone, missing` printed the same whether it had dropped a table or nothing, so a reader could not know whether to apply it.

**Cause.** The log's record says both, but only its error was printed.

**Fix.** A result has `"void": true` if the change had no effect, and `dropped_tables` or `dropped_views` if a failed `DROP` took some.

**Cost.** None. Other results print as before.

**Test.** `tests/fixed-bugs/tail-hides-what-a-failed-drop-has-taken.py`.
