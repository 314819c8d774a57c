# The reopened server left new sessions read-only

**Found by.** An independent test of moving in.

**Problem.** Some clients got 1792 for as long as they stayed connected.

**Cause.** The accounts were unlocked before the global `tx_read_only` was turned off, and a session copies that at its login.

**Fix.** It is on only while the accounts are locked. That alone still left one client of 16 stuck, in one of two runs: the copy is made as a client connects, and its account may be unlocked before it sends its password.
So the reopening also ends the sessions that connected while it was on.

**Cost.** None.

**Tests.** `tests/fixed-bugs/reopened-server-leaves-sessions-read-only.py`. Its case `slow` holds one login up through the whole reopening.
