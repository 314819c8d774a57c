# The reopened server left new sessions read-only

**Found by.** An independent test of moving in.

**Problem.** Some clients got 1792 for as long as they stayed connected.

**Cause.** The accounts were unlocked before the global `tx_read_only` was turned off, and a session copies that at its login.

**Fix.** It is on only while the accounts are locked.

**Cost.** None.

**Tests.** `tests/fixed-bugs/reopened-server-leaves-sessions-read-only.py`.
