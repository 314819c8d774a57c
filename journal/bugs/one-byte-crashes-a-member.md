# One byte crashed a member

**How it showed.** Any user who could log in crashed any MariaDB member with a request of the one byte 254. A stock server survives it. A reviewer of security found it at da5c29de.

**Cause.** The server has no name for that command, and gives audit plugins a null pointer for it. Ours read that.

**Fix.** A null name is taken for an empty one, in the one place that now reads it.

**Test.** `command_bytes` sends every command from 0 to 255 to both engines, with no, short and junk arguments. Each must get an answer or a closed connection,
and another session must go on. MariaDB's test fails without the fix.

**Cost.** None.
