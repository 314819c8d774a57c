# A session on a recovering MariaDB member outlived that role

**Found by** an independent check of clients' records against the promises.

**Problem.** One session said `recovering`, and later `replica` or `primary`. A pool that sorts its connections by role would keep a wrong one.

**Cause.** A session without a role was given the member's first.

**Fix.** One that has begun a statement before then is closed. A statement that gets in before the closing has 1040. A session that has sent nothing has seen no role, and is still given the first.

An independent test of that fix saw one session in about 235 hear `replica` before it was closed. By reading, the role can arrive amid a statement, so `synod_role()` now says `recovering` in every session that has seen the recovery. No script shows that race.

**Cost.** A client that waits for a member to serve must connect again.

**Tests.** `tests/fixed-bugs/recovering-session-outlives-its-role.py`, and a system test in `session/sessions.rs`.
