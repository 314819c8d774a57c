# A second cut-over founded a second cluster

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it showed.** Two clusters had been laid out from one server, and both took writes.

**Cause.** The command knew only its own cluster's closing, and overwrote another's.

**Fix.** It refuses a server that is closed for another cluster, and looks again after it has waited for the members.

**Cost.** A few more questions while writes stand still.

**Test.** The script of this name in `tests/fixed-bugs`.
