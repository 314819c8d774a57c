# A PostgreSQL replica's position fell by one

**Found by** the outside check at a8c7eed4, once, with [seed 4404](../verdicts/postgres-3-4404.txt). It is open, and no fix has been tried.

**Problem.** A replica gave 242,979 to several reads. One that began just after them took 2.2 s, and got 242,978 with the same rows. The load average was about 145.

**Cause.** It was not shown. Our guess is that the read took its bound from `synod_wait`. On a replica that gives the greater of the snapshot's position and the store's, which lags. If the first question fails or times out, it goes by the second alone.

**What is left to try.** Let `synod_wait` fail on a replica if it cannot learn its snapshot's position.

**Tests.** None yet.
