//! The one list of the hooks that are put into the server as it starts. `docs/internals/mariadb-hooks.md` says what each defends.
//!
//! Three kinds are in place without a call from here: the functions of the C library in `files`, `stand_ins`, and what
//! `answers` and `generated` put into each session and each table.

use crate::files::unread;
use crate::fulltext::matches;
use crate::innodb::{commits, generated, handler, retry, snapshot, xa};
use crate::schema::{
    creations, definition, parsing, programs, sequence_defaults, table_cache, temporary, uncached,
};
use crate::session::{cleared, interruptions, logins, returning, switch};
use crate::sys::engines::{self, Engines};
use crate::sys::symbols;
use crate::workarounds::{
    between, bits, bounds, doubles, equalities, extremes, hazards, lookups, plans, ranges, reopening,
    row_types, sequences, unsound_keys, walks,
};

/// The first part, as the provider is loaded.
///
/// # Safety
/// The server must not have run any SQL.
pub(crate) unsafe fn before_engines() -> Result<(), String> {
    symbols::find()?;
    // SAFETY: the caller vouches for the same.
    unsafe { walks::install() }
}

/// The second part, as the audit plugin starts.
///
/// # Safety
/// The server must have started its engines, and have no thread that opens tables or takes connections yet.
pub(crate) unsafe fn after_engines() -> Result<(), String> {
    // SAFETY: no thread runs a statement before tables can be opened, and the order meets each function's other needs.
    unsafe {
        // These only look things up, and need the method tables as the server has made them.
        crate::sys::handler::find_places()?;
        crate::innodb::spatial::find()?;
        generated::install()?;
        matches::install()?;
        uncached::prove()?;
        crate::session::batches::prove()?;
        unsound_keys::prove()?;

        // These change method tables. `ranges`, `temporary` and `lookups` need the engines as the server has made them.
        ranges::install()?;
        reopening::install()?;
        hazards::install()?;
        sequences::install()?;
        plans::install()?;
        between::install()?;
        extremes::install()?;
        equalities::install()?;
        bounds::install()?;
        // This hides the method by which `bounds` finds a place.
        doubles::install()?;
        bits::install()?;
        temporary::install()?;
        sequence_defaults::install()?;
        returning::install()?;
        cleared::install()?;
        crate::session::status::install()?;
        crate::session::gtids::install()?;
        lookups::install()?;
        // Both replace one entry, and the second calls the first.
        row_types::install()?;
        programs::install()?;
        parsing::install()?;
        creations::install()?;
        crate::server::halves::install()?;

        // These replace functions of the engines.
        let Engines { innodb, binlog, mut partitions } = engines::take()?;
        handler::install(innodb);
        snapshot::install(innodb);
        commits::install(innodb, binlog);
        retry::install(innodb);
        xa::install(innodb);
        interruptions::install(innodb)?;
        partitions.as_deref_mut().map_or(Ok(()), table_cache::install)?;
        definition::install(innodb, partitions)?;

        // These replace other function pointers.
        unread::install()?;
        switch::install()?;
        logins::install()
    }
}
