//! Takes the primary's word that a schema change suits the tables' foreign keys.
//!
//! InnoDB holds a change against the keys as they are in its cache. A session without `foreign_key_checks` can leave a key that
//! does not fit its parent, and what the cache says of that depends on the member's past: a void `TRUNCATE` makes it seem to fit.

use synod_mariadb_record::without_foreign_key_checks;

use crate::outcome::Ending;

/// The errors with which a key's definition stops a change. A row without a parent gives 1452, which is a true difference.
const OBJECTIONS: [u32; 10] = [1005, 1025, 1215, 1217, 1451, 1553, 1701, 1832, 1833, 1834];

/// Has `run` run a change's `events`, and returns the errors. If a key stops what the primary has done, it runs them again
/// without those checks. The digest then shows whether the definitions are the same.
pub fn run_as_primary_did(
    events: &[u8],
    ending: Option<Ending>,
    run: impl Fn(&[u8]) -> Vec<u32>,
) -> Vec<u32> {
    let errors = run(events);
    let has_primary_succeeded = ending.is_some_and(|it| it.error == 0 && it.digest.is_some());
    if !has_primary_succeeded || !errors.iter().any(|error| OBJECTIONS.contains(error)) {
        return errors;
    }
    tracing::info!(
        "a schema change has met errors {errors:?} here, and is run again without foreign_key_checks"
    );
    without_foreign_key_checks(events).map_or(errors, |events| run(&events))
}
