# A revocation from a spare folder left the key valid

**Found by** an independent test of the operator's runbooks.

**Problem.** In a copy of the folder that had missed one renewal, `cert renew` and `cert revoke` succeeded, and the leaked key still read rows.

**Cause.** The next serial was counted from the local file, so the new certificate got the leaked one's. A revocation covers only lower serials.

**Fix.** A renewal's serial is at least the Unix time in seconds. A member's is also above the one that its log node shows in the handshake, whatever the clocks say. That alone would not do: nobody can tell the serials of routers and administrators. `cert revoke` refuses if the member shows a newer certificate than the folder has.
The leader let one order skip only 1,000 of a router's serials, so that none could use them up. It now allows any serial up to 4,000,000,000, and applies that rule beyond.

**Cost.** Serials are longer. A leader of an earlier build refuses to revoke up to such a serial for routers and binlog servers. For those and the administrator, two copies of the folder are ordered only by their machines' clocks.

**Tests.** `tests/fixed-bugs/revoking-from-the-spare-folder-leaves-the-key.py`, for a member and for the administrator.
