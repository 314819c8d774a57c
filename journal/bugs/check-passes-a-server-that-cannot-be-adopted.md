# `synod check` passed a server that cannot be adopted

**Found by.** An independent test of moving in.

**Problem.** It had two files in its system tablespace, and adoption failed even with the option that the check advised.

**Cause.** Adoption opens a backup with the default `innodb_data_file_path`.

**Fix.** The check fails for any other file than `ibdata1`, and says to use a dump.

**Cost.** Such a server still cannot be adopted.

**Tests.** `tests/fixed-bugs/check-passes-a-server-that-cannot-be-adopted.py`.
