# A router went back to members that were given up

After `member force`, the two lost members were started while the kept log node restarted. They formed a second cluster, and the router led
there: a strong read lacked a commit, and a payment was acknowledged and then lost. It ranked only the views of the moment. It was known before, and a reviewer of the journal showed it at da5c29de.

It now keeps each believed member's highest epoch, and passes over any view from before a forced recovery. `member force` also writes its
epoch to `forced-epoch` in the `tls` folders that it reaches, for commands and for routers that start anew. The binlog server takes no log from
an earlier era than its route's.

The test is `access::strays::nobody_is_led_back_to_members_that_were_given_up`.

**Cost.** There is one more file to deploy. To go back to the given-up members on purpose, it must be deleted and the routers restarted. Speed was not measured.

**What is left.** A router that starts without that file, and hears only the given-up members, cannot know. Without TLS there is no such file.

**The attack** found [the same in `tail --follow`](txn-believes-a-removed-member.md). On five members, a write through the router followed a killed primary within 0.1 s and a frozen one
in 0.5 s, as at `da5c29de`: with all up, with one down, after a replacement and after a recovery. Each was timed once.

That mend was not enough. A log node that has just started shows an old epoch, so `tail` could print a recovery's commits and have seen it in no poll. It now also goes by the epoch of what it has printed.
`access::strays::a_reader_that_has_followed_a_recovery_does_not_go_back` failed 15 times of 16 on a busy machine before that.

**Since then** [generations](../force.md#generations) have replaced `forced-epoch` and these comparisons of epochs. They work without TLS too.
