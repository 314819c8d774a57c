# An installed plugin's option stopped a start, with no way out

**Found by** an independent search for siblings of earlier bugs.

**Problem.** With `server_audit_logging` in the options file, a member said only "unknown variable", though the plugin was installed.

**Cause.** The server reads no list of plugins while it makes or checks rows, and new rows have none.

**Fix.** It stays a refusal, which leaves the rows alone, and now says to put `loose_` before the name. With that the setting holds, also after a rebuild.
Adding the prefix to every option would hide mistyped ones. Loading the plugin by an option should fail the replay of its `INSTALL`. Neither was built.

**Cost.** None.

**Tests.** `tests/fixed-bugs/plugins-option-is-refused-without-advice.py`. The start still fails with the plain name, so the script of this name stays in `tests/known-bugs`.
