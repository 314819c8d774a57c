# Strangers kept logins out

**How it showed.** Some thousands of connections through the router guessed at the application's password, or began TLS handshakes. Up to 27 of 30 honest logins failed.
It was known before, and a reviewer of the journal showed it at da5c29de.

**Cause.** The store queues both by address, and all of a router's clients have the router's.

**Fix.** The router lets each client address have 32 logins waiting for the store, each until its answer or for half a second. The rest wait at the router, in that address's own queue.
A guess within TLS is hidden from the router, so on the row store its wait holds back further handshakes, which the router does see.
And for two seconds after the store has refused an address, each of its TLS logins takes the whole half second. MariaDB needs that, since it now [queues guesses](password-guesses-unslowed.md) too.
A crowd that comes all at once, before its first refusal, can still fill that queue for the ten seconds that a login may take.

An attack found that a client which left without a word, as a health check may, counted as refused. It no longer does (`a_client_that_leaves_without_a_word_is_not_taken_for_a_refused_one`).
A pool of 5,000 without TLS, from one address, logged in within 2.0 s, and within 1.6 s before the gate, in one run each on a busy machine. 1,005 logins were cut off and tried again, and 94 before.

**Tests.** `access::crowds::a_crowd_that_guesses_passwords_through_a_router_keeps_no_other_address_out` and `nor_does_one_that_guesses_within_tls`, on both engines.

**Cost.** While the store takes over half a second to answer, an address gets 64 logins a second. So it does over TLS while any of its logins are being refused. Nothing was measured.
