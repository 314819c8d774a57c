# A cut-over got the application's machine blocked

**Found by.** An independent test of moving in.

**Problem.** The reopened server answered it with 1129.

**Cause.** The closing killed logins until it once saw none, and each counted toward `max_connect_errors`.

**Fix.** It leaves alone the logins that begin after the accounts are locked, and gives earlier ones 1 s.

**Cost.** A login that hangs stops writes for 1 s longer.

**Tests.** `tests/fixed-bugs/cut-over-gets-the-application-blocked.py`.
