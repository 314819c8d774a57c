# `synod up` did not say why a server had stopped

With a `default_time_zone` that it does not know, MariaDB ends after it has begun to listen. `synod up` looked for a stopped process only until then. So it waited a minute, and named neither the cause nor `store.out`. A trial as a new user found it.

**Fix.** While `up` waits for writes, it also ends once no store runs, and shows the last messages of one that it started. That covers any setting which is refused so late.

**Test.** `mariadb::server::commands::up_names_a_time_zone_that_the_server_does_not_know`. `synod status` still says only that the store is down.
