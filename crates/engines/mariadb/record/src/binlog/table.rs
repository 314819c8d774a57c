//! Table map events, which describe a table to the row events that follow.
//!
//! The types are always there. Signedness, character sets, names, labels and the primary key are optional
//! fields, which the server writes under `binlog_row_metadata = FULL`.

use super::cursor::Cursor;
use super::text::BINARY;

const SIGNEDNESS: u8 = 1;
const USUAL_COLLATION: u8 = 2;
const COLLATIONS: u8 = 3;
pub(super) const NAMES: u8 = 4;
const SET_LABELS: u8 = 5;
const ENUM_LABELS: u8 = 6;
const KEY: u8 = 8;
const KEY_WITH_PREFIXES: u8 = 9;
const USUAL_LABEL_COLLATION: u8 = 10;
const LABEL_COLLATIONS: u8 = 11;

pub(crate) struct Table<'a> {
    pub(super) id: u64,
    /// `database.table`.
    pub name: String,
    /// Where in that the database's name ends. Either name may have dots of its own.
    database_bytes: usize,
    pub(super) columns: Vec<Column<'a>>,
    pub(super) key: Vec<usize>,
    pub(super) has_names: bool,
}

pub(super) struct Column<'a> {
    /// Its name, or else `@` and its number, as `mariadb-binlog` has it.
    pub name: String,
    pub kind: Kind,
    pub is_unsigned: bool,
    pub collation: usize,
    /// The values of an `ENUM` or a `SET`.
    pub labels: Vec<&'a [u8]>,
}

/// How a column's values are laid out. A bare number is their size in bytes.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Integer(usize),
    Float,
    Double,
    Decimal {
        precision: usize,
        scale: usize,
    },
    Year,
    Bits(usize),
    Date,
    Time {
        digits: usize,
    },
    DateTime {
        digits: usize,
    },
    Timestamp {
        digits: usize,
    },
    Enum(usize),
    Set(usize),
    /// `CHAR` and `BINARY`, without their padding. `UUID` and `INET6` look just like `BINARY(16)`.
    Fixed(usize),
    /// `VARCHAR`, `VARBINARY`, and every kind of `TEXT`, `BLOB`, `JSON` and geometry.
    Varying {
        length_bytes: usize,
        is_compressed: bool,
    },
}

impl Kind {
    /// The kind of a column of type `code`, whose parameters come next in `parameters`.
    pub(super) fn decode(code: u8, parameters: &mut Cursor<'_>) -> Option<Self> {
        let mut next = || parameters.byte().map(usize::from);
        Some(match code {
            1 => Self::Integer(1),
            2 => Self::Integer(2),
            9 => Self::Integer(3),
            3 => Self::Integer(4),
            8 => Self::Integer(8),
            4 => next().map(|_| Self::Float)?,
            5 => next().map(|_| Self::Double)?,
            246 => Self::Decimal { precision: next()?, scale: next()? },
            13 => Self::Year,
            16 => Self::Bits(next()?.div_ceil(8) + next()?),
            10 | 14 => Self::Date,
            17 => Self::Timestamp { digits: next()? },
            18 => Self::DateTime { digits: next()? },
            19 => Self::Time { digits: next()? },
            15 | 141 => {
                let longest = next()? | next()? << 8;
                Self::Varying { length_bytes: if longest > 255 { 2 } else { 1 }, is_compressed: code == 141 }
            }
            252 | 255 | 140 => Self::Varying { length_bytes: next()?, is_compressed: code == 140 },
            254 => match (next()?, next()?) {
                (247, bytes) => Self::Enum(bytes),
                (248, bytes) => Self::Set(bytes),
                // The two high bits of the size are stored, inverted, in the type's code.
                (code, low) => Self::Fixed((!code & 0x30) << 4 | low),
            },
            // What remains are the formats of before MariaDB 10.1, whose sizes a table map does not give.
            _ => return None,
        })
    }

    fn has_sign(self) -> bool {
        matches!(self, Self::Integer(_) | Self::Float | Self::Double | Self::Decimal { .. } | Self::Year)
    }

    pub(super) fn is_string(self) -> bool {
        matches!(self, Self::Fixed(_) | Self::Varying { .. })
    }

    fn has_labels(self) -> bool {
        matches!(self, Self::Enum(_) | Self::Set(_))
    }
}

impl<'a> Table<'a> {
    pub(super) fn decode(mut body: Cursor<'a>) -> Option<Self> {
        let (id, _flags) = (body.little(6)?, body.take(2)?);
        let mut name = || Some(String::from_utf8_lossy(body.counted(1).zip(body.byte())?.0));
        let database = name()?;
        let (name, database_bytes) = (format!("{database}.{}", name()?), database.len());
        let (codes, mut parameters) = (body.string()?, Cursor(body.string()?));
        let _nullable = body.take(codes.len().div_ceil(8))?;
        let columns = codes.iter().zip(1..).map(|(&code, number)| {
            let (name, kind) = (format!("@{number}"), Kind::decode(code, &mut parameters)?);
            Some(Column { name, kind, is_unsigned: false, collation: BINARY, labels: Vec::new() })
        });
        let mut table = Self {
            id,
            name,
            database_bytes,
            columns: columns.collect::<Option<_>>()?,
            key: Vec::new(),
            has_names: false,
        };
        while !body.is_empty() {
            table.add_field(body.byte()?, Cursor(body.string()?))?;
        }
        Some(table)
    }

    /// The names of its database and of itself.
    pub(crate) fn names(&self) -> [&str; 2] {
        [&self.name[..self.database_bytes], &self.name[self.database_bytes + 1..]]
    }

    /// The names of the primary key's columns.
    pub fn key(&self) -> impl Iterator<Item = &String> {
        self.key.iter().filter_map(|&index| Some(&self.columns.get(index)?.name))
    }

    /// Each field lists one property, for just those columns that can have it.
    fn add_field(&mut self, field: u8, mut value: Cursor<'a>) -> Option<()> {
        let applies_to: fn(Kind) -> bool = match field {
            SIGNEDNESS => Kind::has_sign,
            USUAL_COLLATION | COLLATIONS => Kind::is_string,
            USUAL_LABEL_COLLATION | LABEL_COLLATIONS => Kind::has_labels,
            SET_LABELS => |kind| matches!(kind, Kind::Set(_)),
            ENUM_LABELS => |kind| matches!(kind, Kind::Enum(_)),
            _ => |_| true,
        };
        let mut columns: Vec<_> = self.columns.iter_mut().filter(|column| applies_to(column.kind)).collect();
        match field {
            SIGNEDNESS => {
                for (index, column) in columns.into_iter().enumerate() {
                    column.is_unsigned = value.0.get(index / 8)? << (index % 8) & 0x80 != 0;
                }
            }
            USUAL_COLLATION | USUAL_LABEL_COLLATION => {
                let usual = value.packed()?;
                columns.iter_mut().for_each(|column| column.collation = usual);
                while !value.is_empty() {
                    let (index, exception) = (value.packed()?, value.packed()?);
                    columns.get_mut(index)?.collation = exception;
                }
            }
            COLLATIONS | LABEL_COLLATIONS => {
                for column in columns {
                    column.collation = value.packed()?;
                }
            }
            NAMES => {
                self.has_names = true;
                for column in columns {
                    column.name = String::from_utf8_lossy(value.string()?).into_owned();
                }
            }
            SET_LABELS | ENUM_LABELS => {
                for column in columns {
                    column.labels = (0..value.packed()?).map(|_| value.string()).collect::<Option<_>>()?;
                }
            }
            KEY | KEY_WITH_PREFIXES => {
                while !value.is_empty() {
                    self.key.push(value.packed()?);
                    if field == KEY_WITH_PREFIXES {
                        value.packed()?;
                    }
                }
            }
            _ => {}
        }
        Some(())
    }
}
