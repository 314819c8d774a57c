# SIGTERM was lost at a dispute

**How it showed.** A MariaDB store got SIGTERM just after a record had failed on it. It started over, and went on running. A reviewer of the runtime found it at da5c29de.

**Cause.** The store opens its rows again by replacing its process, and the new program knows nothing of the signal.

**Fix.** Whatever the reason for a restart, a server that has been told to shut down exits instead.

**Test.** `mariadb::server::stops::a_store_that_is_stopped_just_after_a_record_has_failed_ends`.

**Cost.** None: its next start recovers the rows, as the restart would have.
