# On PostgreSQL, a torn page of a hash index stopped replay on every member

**Found by** an independent test of the core.

**Problem.** A power cut tore the first page of a bucket soon after its vacuum. Replay stopped at that page's checksum, and the member gave up its rows. All members replay the same records, so one power cut could take every copy.

**Cause.** Three of a vacuum's records name the bucket's first page without an image, only to lock it. Replay reads it before it comes to the image that would mend it.

**Fix.** Until replay is consistent there are no readers to lock out, and after that no page is torn. So until then the library marks its decoded copy of such a record as one whose own page is the bucket's first, and the server does not read the other. Letting the page be read as it is was rejected, since nothing would prove that an image follows.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-torn-hash-bucket-costs-every-copy.py`.
