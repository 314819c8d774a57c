# `synod tail` ended before acknowledged commits, and succeeded

**Found by** an independent test of clients and connectors.

**Problem.** While only a lagging member answered, the tail printed none of five payments, and exited with 0.

**Cause.** If no majority confirmed the log's end, it took its log node's word. The reasoning was that nothing commits without a majority. But a majority that the tail cannot reach may have committed plenty.

**Fix.** It tries for 10 s, prints what there is, and then fails. `--member` still reads one member's log without asking anybody.

**Cost.** Without a majority, a plain `synod tail` takes 10 s longer and has another exit status.

**Test.** `tests/fixed-bugs/tail-ends-early-in-silence.py`.
