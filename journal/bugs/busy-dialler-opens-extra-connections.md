# A busy dialler opened extra connections

**How it showed.** On very crowded cores, `five_thousand_routers_lock_nobody_out` once ran out of time, and once took two minutes. Its open files kept swinging between 1,800 and 6,400.

**Cause.** A dial starts another attempt every 100 ms until one has connected. To try all of a name's addresses, each attempt had got a task within its task.
On a busy thread, the result then took longer to come back, so more attempts began, and made the thread busier. This comes from reading the code, and was not traced.

**Fix.** A single address is dialled with no further task, as in the last release. A name with several addresses still has that cost.
