# A broken trigger on a child stopped all writes

An applier opened every child that any cascade could reach, and with it all that the child's triggers use. The primary had not, so one broken trigger failed a record on the replicas alone.
It was known before, and a reviewer of transactions showed it at da5c29de.

InnoDB needs a child to be open only for an index on a virtual column, and [no cascade may lead to one now](statement-crashes-the-primary.md). So an applier opens no child.

Test: `mariadb::rules::foreign_keys::a_broken_trigger_on_a_child_stops_no_replica`.

Cost: after each schema change a replica reads the definitions of the children that cascades change, which was not measured. If an earlier build has left such an index,
appliers open [only children that the primary has opened](inherited-virtual-index-crashes-the-primary.md).
