//! What Synod's own sessions ask of the library. They are those of the store, and those of the commands.

use std::ffi::CStr;

/// The `application_name` by which a superuser's session says that it is one.
pub const APPLICATION: &str = "synod_own_session";

/// The setting that sums pages. It is set to a table's OID and a first page. It then reads as three numbers for each page
/// that has rows: the page, how many rows, and their hash.
///
/// A function would have to be declared in each database, where it could be missing or replaced.
pub const PAGE_SUMS: &CStr = c"synod.page_sums";

/// The setting that writes out a database's changed pages whenever it is read. It is set to that OID, or to 0 for the shared catalogs.
pub const FLUSH: &CStr = c"synod.flush";

/// How many pages are summed under one snapshot. While that lasts, a busy row's old versions pile up and slow its writers.
pub const SUMMED_PAGES: u32 = 8;

/// The longest name that a database can have.
pub const NAME_BYTES: usize = 63;

/// Stands for a database in a login, whatever its name is, and though it may be closed to clients. It has room for the name.
pub fn alias_of(database: u32) -> String {
    format!("{database:#>NAME_BYTES$}")
}

/// The OID of the database, if `name` is such an alias.
pub fn database_of(name: &str) -> Option<u32> {
    name.trim_start_matches('#').parse().ok().filter(|&database| name == alias_of(database))
}
