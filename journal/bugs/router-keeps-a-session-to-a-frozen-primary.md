# The router kept a session to a frozen primary

**How it showed.** The primary's processes froze while another member was down. The router knew of no primary, and its client waited until it gave up. A reviewer of the runtime found it at da5c29de.

**Cause.** Only a higher epoch closed a session, and without a majority there is none.

**Fix.** While no primary is known, the router closes a session whose request has had no answer for five seconds and two lease periods. A store that lives has answered by then.

**Test.** `routing::the_router_closes_a_session_to_a_frozen_primary_though_no_other_can_be_elected`.

**Cost.** A router that has lost all log nodes, but not the primary's store, closes sessions whose statements take that long. Nothing was measured.
