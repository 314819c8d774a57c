# Signals at a start: one was lost, and one crashed the server

**How it showed.** A binlog server that had only just begun ignored its SIGTERM, and `synod down` killed it after a minute. We sent the signal to 1,500 starts, after delays of 0 to 8 ms, and one missed it.
A sweep over a MariaDB store's start showed two more faults. SIGHUP crashed 13 of 25 starts, in the server's `flush_all_relay_logs`. And the server ignored SIGINT, where every other process stops.

**Cause.** Tokio installs its handler first, and records who listens afterwards. A signal between those steps no longer ends the process, and reaches nobody.
By reading, a log node also lost one that came just before it started itself anew. MariaDB's signal thread runs before the logs that SIGHUP flushes are set up.

**Options.** Blocking the signals until the listener exists does not do, since the logging thread is already running, and children would inherit a mask that is set earlier.
Having `down` repeat the signal would not help systemd. Ignoring SIGHUP before the exec does nothing for MariaDB, which blocks the signal and waits for it.

**Fix.** Our own handler writes to a pipe that exists first. On MariaDB, the library takes the place of `sigwaitinfo`: it drops SIGHUP until the server has started, and passes SIGINT on as SIGTERM.
One test raises SIGTERM from inside `sigaction`, and another sends SIGHUP every 10 ms through a start.

**Cost.** Forty lines in place of a library call, and one more hook.
