# Rulings ran out for good

**How it showed.** After one void with 1,999 dependents, the next dispute could be neither voided nor trusted. Writes stayed stopped, and only a restore was left.
A reviewer of the runtime found it at da5c29de.

**Cause.** Rulings travel in every view, so the leader refused any beyond 2,000 records, of either kind. None is ever forgotten.

**Fix.** The bound holds only for a void of over 100 records. A trust, or a smaller void, is never refused for room.

**Test.** `runbook::disputes::a_large_void_leaves_room_for_later_rulings`.

**Cost.** The list has no hard bound now. It grows only by an administrator's commands. No format changes, but a leader of an earlier build still refuses.
