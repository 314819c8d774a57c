//! Keeps members alike beside a foreign key that does not fit its parent.
//!
//! InnoDB holds a change against the keys as they are in its cache. A session without `foreign_key_checks` can leave a key that
//! does not fit its parent, and what the cache says of that depends on the member's past: a `TRUNCATE` makes it seem to fit.

use synod_mariadb_record::without_foreign_key_checks;

use crate::failure::Failure;
use crate::member::Member;
use crate::outcome::Ending;
use crate::table_rules::may_find;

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

/// Refuses to truncate a table that surely has such a key, for which the primary would then take rows that replicas refuse. This
/// comes before the statement is logged, since nobody can look at the table once that has locked it.
pub fn check_truncation(member: &Member, names: [&[u8]; 2]) -> Result<(), Failure> {
    let [database, table] =
        names.map(|name| String::from_utf8_lossy(name).replace('\\', r"\\").replace('\'', "''"));
    let unlinked = format!(
        "information_schema.referential_constraints
         WHERE constraint_schema = '{database}' AND table_name = '{table}' AND unique_constraint_name IS NULL"
    );
    // A parent that does not exist is no obstacle. The first query spares most statements the list of all tables.
    let all_fit = format!(
        "SELECT COUNT(*) AS unfit FROM {unlinked}
         AND (unique_constraint_schema, referenced_table_name) IN (SELECT table_schema, table_name FROM information_schema.tables)
         HAVING unfit = 0"
    );
    if may_find(member, format!("SELECT 1 FROM {unlinked}")) && !may_find(member, all_fit) {
        return Err(Failure::unrepeatable(
            "a foreign key of the table does not fit its parent's columns or indexes; drop that key first",
        ));
    }
    Ok(())
}
