# An options file was ignored in silence

**Found by** an independent test of the operator's runbooks.

**Problem.** A member ran without the isolation level of its options, and status said healthy. On PostgreSQL they were behind a relative `include_if_exists`. On MariaDB all users could write the file.

**Cause.** PostgreSQL reads a copy of the file, in another folder. MariaDB passes over such a file with a warning.

**Fix.** The store refuses both, and says what to change. On PostgreSQL that covers all three kinds of include, and a reload keeps the old options. On MariaDB it goes by the server's own warning, which also covers included files.

**Cost.** A store with such a file does not start until it is mended. As on a stock server, a file that cannot be opened is still passed over by MariaDB's `!include` and by an absolute `include_if_exists`.

**Tests.** `tests/fixed-bugs/setting-is-dropped-in-silence.py`, which also follows each refusal's advice.
