# A slow link got no backup

**Found by** an independent test of backups.

**Problem.** No backup reached a bucket over a link of 0.9 MB a second.

**Cause.** The S3 client cut every request after 30 s, however well it went, and four pieces of 8 MiB share the link.

**Fix.** A download is cut only after 30 s of silence. The client shows no progress of an upload, so that gets 30 s and a second for each 32 KiB.

**Cost.** A bucket that takes a piece and never answers is noticed after 286 s. A link below about 0.12 MB a second is still too slow. `AWS_TIMEOUT` no longer counts.

**Tests.** The script of this name in `tests/fixed-bugs`.
