# A restore stopped one segment short

**How it showed.** Both files of the catalog were put back one segment old. `verify` passed, and a restore had 5 of 25 archived rows, without a word.
It was known before, and a reviewer of the journal showed it at da5c29de.

**Cause.** A segment that began just at the catalog's end was taken for one that a killed archiver had not counted, and was passed over.

**Fix.** Such a segment holds chosen transactions either way. So a reader follows all that chain on from the catalog's end (`backup/src/uncounted.rs`).
If two begin at one place, as after an archiver's restart, their checksums must show one history. If they do not, or the last is damaged, or there is a hole, the end is refused.
An old catalog may also lack a void, so each segment's header now names the voids. A restore warns if it follows segments of an earlier build, which do not,
or finds files of a later backup than the catalog has.

**Tests.** In the crate `synod-backup`: `a_segment_that_was_never_counted_is_passed_over_once_the_log_has_gone_on_without_it` and
`segments_beyond_the_catalog_bring_their_voids_and_must_be_sound_and_of_one_history`.

**Cost.** Format: one more field in a segment's header, which earlier builds pass over. A restore of the end lists the backups' files. Speed: not measured.

**Attack.** The fix could restore a history that was given up: an archiver is killed before it counts a segment, `force` gives that up, and only a backup is taken afterwards. The end was
then the old segment's, and not the backup's. Such segments are now passed over if a backup's witness contradicts them (`a_segment_beyond_the_catalog_is_passed_over_if_a_backup_is_of_another_history`).
