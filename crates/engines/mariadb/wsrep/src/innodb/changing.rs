//! Shows the provider a row that a session is about to have InnoDB change.

use std::ptr::null_mut;

use crate::server::fields::Fields;
use crate::sys::abi::Opaque;
use crate::sys::layout::{FIELD_FLAGS, IN_KEY, TABLE_COLUMNS, TABLE_GENERATED_COLUMNS, field};

/// A change of one row, with the server's records for it.
#[derive(Clone, Copy)]
pub(crate) enum Change {
    Insert(Opaque),
    Update { old: Opaque, new: Opaque },
    Delete(Opaque),
}

/// A row that is about to be inserted, updated or deleted. Its columns are numbered as in the table's definition.
pub struct ChangingRow<'a> {
    /// The names of its table's database and of that table, each followed by a zero.
    pub table: &'a [u8],
    /// The session's `foreign_key_checks`.
    pub checks_foreign_keys: bool,
    /// Is `None` before the change. After one that has taken rows out of `FULLTEXT` indexes, it says how many.
    pub removed_documents: Option<usize>,
    fields: &'a Fields,
    open_table: Opaque,
    /// The old one and the new one. Either may be null.
    records: [Opaque; 2],
}

impl<'a> ChangingRow<'a> {
    /// # Safety
    /// `open_table` must be this thread's `TABLE`, and the records those that the server has passed to InnoDB. They must
    /// outlive the result.
    pub(crate) unsafe fn new(
        fields: &'a Fields,
        open_table: Opaque,
        table: &'a [u8],
        change: Change,
        checks_foreign_keys: bool,
    ) -> Self {
        let records = match change {
            Change::Insert(new) => [null_mut(), new],
            Change::Update { old, new } => [old, new],
            Change::Delete(old) => [old, null_mut()],
        };
        Self { table, checks_foreign_keys, removed_documents: None, fields, open_table, records }
    }

    /// Whether it is being inserted.
    pub fn is_new(&self) -> bool {
        self.records[0].is_null()
    }

    /// Whether it is not being deleted.
    pub fn remains(&self) -> bool {
        !self.records[1].is_null()
    }

    /// Whether its transaction has new documents for a `FULLTEXT` index, of whichever table.
    pub fn follows_new_documents(&self) -> bool {
        crate::fulltext::notes::has_added()
    }

    /// Whether the column will have other bytes than it has.
    pub fn changes(&self, column: usize) -> bool {
        self.value(0, column) != self.value(1, column)
    }

    /// Whether it is an update that leaves every index entry as it is. InnoDB then checks no unique key and no foreign key.
    pub(crate) fn keeps_keys(&self) -> bool {
        // SAFETY: the maker has vouched for the table, whose list of columns ends with a null.
        unsafe {
            let list = field::<*const Opaque>(self.open_table, TABLE_COLUMNS);
            let mut columns =
                (0..).map(|number| (number, *list.add(number))).take_while(|it| !it.1.is_null());
            !self.is_new()
                && self.remains()
                && field::<Opaque>(self.open_table, TABLE_GENERATED_COLUMNS).is_null()
                && columns
                    .all(|(number, it)| field::<u32>(it, FIELD_FLAGS) & IN_KEY == 0 || !self.changes(number))
        }
    }

    /// Whether the column will have a value that is not `NULL`.
    pub fn gets_value(&self, column: usize) -> bool {
        self.value(1, column).is_some()
    }

    fn value(&self, version: usize, column: usize) -> Option<Vec<u8>> {
        let record = Some(self.records[version]).filter(|it| !it.is_null())?;
        // SAFETY: the maker has vouched for the table and its records.
        unsafe { self.fields.pack_column(self.open_table, record.cast(), column) }
    }
}
