# A table with a very long name stops every rebuild

A tester of another fix found it, on MariaDB. With a table whose name takes 247 to 251 bytes on disk, a member that was fetching a peer's rows stopped with "File name too long". No data was lost. da5c29de does the same.

**Cause,** by reading. The recipient adds `.part` to each file's name, which then has over 255 bytes. With 246 the member is rebuilt.

**It is open,** and no fix has been tried. [A script](../../tests/known-bugs/long-name-stops-a-rebuild.py) shows it.
