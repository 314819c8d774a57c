# `synod tail --follow` fell silent once its certificate ended

**Found by** an independent test of the operator's commands.

**Problem.** After `cert renew` and the end of the old certificate, the tail printed nothing more, and no error.

**Cause.** It read its certificate only at its start.

**Fix.** It reads the files again whenever it looks for a log node, as the archiver does.

**Cost.** None. If the certificate ends and nobody renews it, the tail still waits in silence.

**Tests.** The script of this name in `tests/fixed-bugs`.
