# `member replace` put a standby in a voter's place

**Found by** an independent test of the runbooks.

**Problem.** `member replace 3 --with 4` removed voter 3 although 4 was a standby. Two voters were left, and the next failure stopped all writes.

**Cause.** The wait for a vote is also the wait for a standby to serve.

**Fix.** The command refuses a standby, old or new, in the place of a member that may vote, before it changes anything.

**Cost.** To do that on purpose takes `member add --standby` and `member remove`.

**Tests.** `fixed-bugs/replace-by-a-standby-drops-a-voter.py`.
