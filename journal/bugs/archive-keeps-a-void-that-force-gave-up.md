# An archive kept a void that `force` had given up

**How it showed.** A record was voided while one member was down. The others were lost, and `force` went on from that member, so the record stood.
The archiver went on with the same place. `verify` passed, and restores left the commit out. A reviewer of operations found it at da5c29de.

**Cause.** The archiver looked only for voids that the catalog lacked, and not for those that the cluster lacked.

**Fix.** A void that the cluster lacks makes it another history, and `follow` and `create` refuse the place. A log node may merely be behind, so they
believe only a leader that a majority has just confirmed, and otherwise try again.

**Test.** `backup::voids::a_place_is_refused_once_force_has_given_up_a_void_that_it_has`. No engine has a part in the cause.

**Cost.** Such a cluster needs a new place.
