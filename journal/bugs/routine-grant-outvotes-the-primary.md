# The maker of a routine got rights on the primary alone

An account with only `CREATE ROUTINE` made a procedure. The primary granted it `EXECUTE` and `ALTER ROUTINE`, was outvoted for that, and the rights were lost. A restore lacked
them too. The server acts on `automatic_sp_privileges` in a session, and not in an applier. Reviewers of operations and of the runtime found it at da5c29de.

That variable is now off while a session makes a routine, so no member grants anything. We did not turn it off for good, since it also drops the grants on a routine with
the routine. Appliers do that, so a replay of an older log would have kept revoked rights, and two builds would have differed.

Test: `mariadb::accounts::rights::the_maker_of_a_routine_has_the_same_rights_on_every_member`.

Cost: such an account must be granted `EXECUTE` before it can call what it has made. Configured users have it already.
