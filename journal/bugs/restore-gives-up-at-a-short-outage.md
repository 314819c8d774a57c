# A restore gave up after seconds of a bucket's errors

**How it showed.** After 2 to 4 s of status 503 a restore ended, and kept nothing.

**Cause.** We had given the S3 client 20 s for a request, but left its default of ten tries, which ended first. Nor would 20 s do for a restore of 250,000 requests.

**Fix.** The client tries for the whole 20 s. A read from a bucket that has answered before then goes on for 15 minutes, and says that it waits. A wrong address or a refusal still fails soon.

**What is left.** After those 15 minutes a restore still blames the backup, and tries an older one. A request may take 30 s unless `AWS_TIMEOUT` says otherwise.
