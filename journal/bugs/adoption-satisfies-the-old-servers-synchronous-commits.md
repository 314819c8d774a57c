# Following members counted as the old PostgreSQL's synchronous standbys

- **Found by** an independent test of the operator's tools.
- **How it showed.** A member confirmed a payment while the real standby was down. That standby was then promoted without it.
- **Cause.** A `*` in `synchronous_standby_names` matches everybody, and the members also had the default name, `walreceiver`.
- **Fix.** Members stream as `synod_N`. Steps 1 and 3 refuse a setting that matches them, and a member stops following while it sees one. No stock standby can decline to be counted, so a `*` that is set later counts it until its next look.
- **Cost.** The operator must list the standbys by name.
- **Test.** `tests/fixed-bugs/adoption-satisfies-the-old-servers-synchronous-commits.py` shows it.
