# A login on a lagging replica met older rights

**Found by** an independent test of [the first fix](postgres-login-meets-an-old-password.md).

**Problem.** With `synod.strong_reads` as an option, a lagging replica refused a new password, and overlooked a new setting, a revoked membership and a revoked `CONNECT`.

**Cause.** The server reads the option only after all those, and has no hook between a login's first message and its password.

**Fix.** The library looks for the option in the bytes of that message, behind `recv` or `SSL_read`, and has the replica catch up first, as for the readers' port.
A login that gets the option past this, by an odd spelling, in pieces, or from the options file, is refused with 57P03 if any membership or database has changed meanwhile.

**Cost.** One more replaced function. Such a login waits for a majority twice. A login can still get a needless 57P03 if another role changes while it is checked.

**Tests.** `tests/fixed-bugs/postgres-login-meets-older-rights.py`.
