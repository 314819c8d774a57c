# A table's comment outvoted the primary

A table's comment held ` AUTO_INCREMENT=1`, and an insert was rolled back. The comparison cuts the counter out of a definition, and found it by
searching. On the replicas, which had no counter, it cut the comment instead. A partition's name could do the same. It now passes over quotes, and
cuts only what follows the engine. A reviewer of the runtime found the bug at da5c29de.

Test: `mariadb::maintenance::false_alarms::only_the_counter_is_left_out_of_a_definition`. Cost: until all members read format level 3 they cut as before, since an
earlier build would see a difference.
