# A PostgreSQL session panicked if it got SIGQUIT while it exited

**The problem.** The outside check found a panic in a replica's output, at an orderly stop: "cannot access a Thread Local Storage value during or after destruction". Nothing was lost.

**The cause.** The gate keeps held messages in a thread-local buffer, whose destructor `exit` runs. The server's handler for SIGQUIT can run after that, and sends a warning through the gate.

**The fix.** The buffer has no destructor. We could have checked for a destroyed buffer at each use, but the process is about to end, so freeing it gained nothing.

**How it was checked.** We sent a session SIGTERM, held it at `_exit` with a debugger, and sent SIGQUIT. Without the fix it aborted with that panic, and with it it exited with code 2.
`postgres::exits` now loads a library whose exit handler raises SIGQUIT, which needs no debugger.
