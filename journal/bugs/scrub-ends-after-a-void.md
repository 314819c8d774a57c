# The scrub ended after a void

**How it showed.** The row store's members that had stopped at a record never scrubbed again. A reviewer of the runtime found it at da5c29de.

**Cause.** The scrubber kept the engine that was closed to pass over the record.

**Fix.** It is started anew with the engine.

**Test.** `runbook::disputes::a_store_goes_on_scrubbing_after_a_void`.

**Cost.** None.
