//! Names the rows and tables that a statement has read, or that a transaction has written.
//!
//! If a commit can have made a difference to a read, their footprints overlap:
//!
//! - A write names its table, and the row that it leaves, by the bytes of that row's primary key.
//! - A read that has found a row by its whole primary key names only that row. It would have found the same in any state since
//!   the row was last written. Any other read, and one that finds nothing, names the table.
//! - Whatever cannot be named makes a footprint cover everything.

use std::ffi::{c_int, c_ulong};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::innodb::row_locks::{self, EXACT};
use crate::server::fields::Fields;
use crate::sys::abi::{Opaque, slice};
use crate::sys::layout::{INDEX_FLAGS, INDEX_LENGTH, TABLE_INDEXES, field, table_of};
use crate::sys::symbols::symbols;

/// A larger footprint covers everything. That bounds the work of a commit's turn.
const MAX_PARTS: usize = 64;

/// A row with a longer primary key has no name of its own.
const MAX_KEY_BYTES: usize = 1024;

// The flags of an index.
const UNIQUE: c_ulong = 1;
const NULLABLE: c_ulong = 1 << 6;

/// A set of rows and tables, each of which is a *part* and is known by a hash.
#[derive(Debug, Default)]
pub struct Footprint {
    parts: Vec<u64>,
    is_everything: bool,
}

impl Footprint {
    /// Its parts, unless it covers everything.
    pub fn parts(&self) -> Option<&[u64]> {
        (!self.is_everything).then_some(&self.parts)
    }

    pub(crate) fn cover_everything(&mut self) {
        self.is_everything = true;
    }

    pub(crate) fn clear(&mut self) {
        self.parts.clear();
        self.is_everything = false;
    }

    fn add(&mut self, part: u64) {
        if !self.is_everything && !self.parts.contains(&part) {
            self.parts.push(part);
            self.is_everything = self.parts.len() > MAX_PARTS;
        }
    }

    /// Adds a whole table, or with a `key` one row of it. A temporary table adds nothing, since no commit of another's changes it.
    ///
    /// # Safety
    /// `table` must be an open `TABLE` of this thread's.
    pub(crate) unsafe fn add_from(&mut self, table: Opaque, key: Option<&[u8]>) {
        let Some(fields) = Fields::get() else { return self.cover_everything() };
        // SAFETY: the caller vouches for it.
        if let Some(table) = unsafe { fields.name(table) }.map(xxh3_64) {
            self.add(key.map_or(table, |key| xxh3_64_with_seed(key, table)));
        }
    }

    /// Adds a write to `table`, which has left the row `new` unless it is a deletion.
    ///
    /// # Safety
    /// `table` must be an open `TABLE` of this thread's, and `new` one of its records.
    pub(crate) unsafe fn add_write(&mut self, table: Opaque, new: Option<Opaque>) {
        // SAFETY: the caller vouches for them.
        unsafe {
            self.add_from(table, None);
            if let Some(new) = new {
                self.add_from(table, primary_key(table, new, &mut [0; MAX_KEY_BYTES]));
            }
        }
    }
}

/// The hash by which a footprint knows the row in `record`, if it has one.
///
/// # Safety
/// As for [`primary_key`].
pub(crate) unsafe fn name_of_row(table: Opaque, record: Opaque) -> Option<u64> {
    // SAFETY: the caller vouches for them.
    unsafe {
        let seed = xxh3_64(Fields::get()?.name(table)?);
        Some(xxh3_64_with_seed(primary_key(table, record, &mut [0; MAX_KEY_BYTES])?, seed))
    }
}

/// The primary key of `record`, in the form in which the server searches for one.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's, and `record` one of its records, with the columns of that key.
unsafe fn primary_key(table: Opaque, record: Opaque, buffer: &mut [u8; MAX_KEY_BYTES]) -> Option<&[u8]> {
    // SAFETY: the caller vouches for them. The primary key is the first index, and `key_copy` writes as many bytes as that has.
    unsafe {
        let index = (Fields::get()?.indexes(table) > 0).then(|| field::<Opaque>(table, TABLE_INDEXES))?;
        let key = buffer.get_mut(..field::<u32>(index, INDEX_LENGTH) as usize)?;
        if field::<c_ulong>(index, INDEX_FLAGS) & (UNIQUE | NULLABLE) != UNIQUE {
            return None;
        }
        (symbols().copy_key)(key.as_mut_ptr(), record, index, 0, true);
        Some(key)
    }
}

/// The key that a search has asked for, if that is byte for byte the primary key of the row that it has found.
///
/// # Safety
/// The arguments must be those of a call of `index_read_map` that has succeeded.
pub(crate) unsafe fn as_primary_key<'a>(
    handler: Opaque,
    record: Opaque,
    key: Opaque,
    parts: c_ulong,
    how: c_int,
) -> Option<&'a [u8]> {
    if how != EXACT || key.is_null() || row_locks::index_of(handler) != Some(0) {
        return None;
    }
    // SAFETY: `index_read_map` itself takes the key's length from that function. InnoDB has filled in the columns that are compared.
    unsafe {
        let table = table_of(handler);
        let length = (symbols().key_length)(table, 0, key, parts);
        let is_whole = length == field::<u32>(field(table, TABLE_INDEXES), INDEX_LENGTH);
        let key = slice(key.cast::<u8>(), length as usize);
        (is_whole && primary_key(table, record, &mut [0; MAX_KEY_BYTES]) == Some(key)).then_some(key)
    }
}
