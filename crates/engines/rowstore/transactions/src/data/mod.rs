//! Values, rows, keys, tables and the catalog: plain data, with no locks and no I/O.

mod catalog;
mod increment;
mod key;
mod row;
mod table;
mod value;
pub(crate) mod varint;

pub use catalog::{Catalog, SchemaChange};
pub use increment::Increment;
pub use key::{Direction, Key, KeyRange};
pub use row::Row;
pub(crate) use row::{Field, Version};
pub(crate) use table::TableMap;
pub use table::{Schema, Table, TableId};
pub use value::{BadValue, Collation, Column, ColumnType, Decimal, Value};
