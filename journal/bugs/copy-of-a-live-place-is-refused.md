# The copy of a place in use was refused

**How it showed.** A place was copied as the documents say, with the catalog first. `verify` failed on the copy, and a restore of all of it was refused. A reviewer of operations found it at da5c29de.

**Cause.** The archiver had gone on during the copy, and any segment beyond the one after the catalog's end counted as damage.

**Fix.** Readers [follow those segments](restore-stops-a-segment-short.md). `prune` still refuses such a catalog, since it deletes by it.

**Test.** `if_both_catalog_files_are_older_the_end_is_whole_or_refused_and_nothing_is_pruned`, in the crate `synod-backup`.

**Cost.** No more than that fix's.
