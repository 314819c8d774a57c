//! Reads a table's columns and indexes from its `.frm` file, and says whether InnoDB would find a foreign key to fit them.

use std::ops::Range;

use crate::definitions::{HEADER_BYTES, TABLE};
use crate::frm::{
    COLUMN_BYTES, EXPRESSIONS_GAP, FULLTEXT, LONG_HASH, SUMMARY_BYTES, extension, number, part,
};

/// The tag of the extension that names the types which come from plugins, such as `UUID`.
const TYPE_NAMES: usize = 130;
/// The server's `HA_SPATIAL`, among a key's flags.
const SPATIAL: usize = 1024;
/// The file has its `HA_NOSAME` the other way round.
const NOT_UNIQUE: usize = 1;
/// The kind of an expression that computes a virtual column.
const VIRTUAL: usize = 0;
// Two of a column's flags.
const SIGNED: usize = 1;
const NULLABLE: usize = 1 << 15;
const BINARY_COLLATION: usize = 63;
/// The server's `Field::NEXT_NUMBER`.
const AUTO_INCREMENT: usize = 15;

/// A table's columns and indexes.
#[derive(Debug)]
pub struct Indexes {
    columns: Vec<Column>,
    keys: Vec<Key>,
    has_row_key: bool,
}

#[derive(Debug)]
struct Column {
    /// In lower case.
    name: String,
    kind: Kind,
    /// The bytes that an index takes of a string unless it is on a prefix.
    length: Option<usize>,
    /// The bytes of a record that make a string empty, or wordless, if they are zero.
    telling_bytes: Range<usize>,
    /// Whether it is a `CHAR` or a `BINARY`.
    is_padded: bool,
    is_integer_or_text: bool,
    is_timestamp: bool,
    is_nullable: bool,
    is_virtual: bool,
    is_auto_increment: bool,
}

/// A foreign key can join two columns only if they are of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Integer { bytes: usize, is_signed: bool },
    Text { collation: usize },
    Bytes,
    Other(usize),
}

#[derive(Debug, PartialEq)]
struct Key {
    name: String,
    /// The place of each column, and whether the index has all of it.
    parts: Vec<(usize, bool)>,
    is_hashed: bool,
    is_ordered: bool,
    is_fulltext: bool,
    is_unique: bool,
}

impl Indexes {
    /// Gives `None` unless `file` is a table's.
    pub fn parse(file: &[u8]) -> Option<Self> {
        if !file.starts_with(&TABLE) {
            return None;
        }
        let extensions = part(file, HEADER_BYTES, number(file, 4, 2)?)?;
        let summary = file.get(number(file, HEADER_BYTES + extensions.len(), 4)?..)?;
        let records = part(summary, SUMMARY_BYTES, number(summary, 258, 2)? * COLUMN_BYTES)?;
        let names = part(summary, SUMMARY_BYTES + records.len(), number(summary, 268, 2)?)?;
        let texts = names.len() + number(summary, 274, 2)? + number(summary, 284, 2)?;
        let expressions = part(summary, SUMMARY_BYTES + records.len() + texts, number(summary, 286, 2)?)?;

        let names = names.split(|&byte| byte == 255).skip(1);
        let columns =
            records.chunks(COLUMN_BYTES).zip(names).map(|(record, name)| Column::parse(record, name));
        let mut columns = columns.collect::<Option<Vec<_>>>()?;
        let mut types = extension(extensions, TYPE_NAMES).unwrap_or_default();
        while !types.is_empty() {
            let (place, at) =
                if types[0] < 251 { (number(types, 0, 1)?, 1) } else { (number(types, 1, 2)?, 3) };
            let column = columns.get_mut(place)?;
            (column.kind, column.length) = (Kind::Bytes, None);
            types = types.get(at + 1 + number(types, at, 1)?..)?;
        }
        // The formats of before MariaDB 10.2 lay their expressions out otherwise.
        let has_expressions = number(file, 2, 1)? >= 11;
        let mut rest = expressions.get(EXPRESSIONS_GAP..).filter(|_| has_expressions).unwrap_or_default();
        while !rest.is_empty() {
            if number(rest, 0, 1)? == VIRTUAL {
                columns.get_mut(number(rest, 1, 2)?)?.is_virtual = true;
            }
            rest = rest.get(6 + number(rest, 5, 1)? + number(rest, 3, 2)?..)?;
        }

        let block = part(file, number(file, 6, 2)?, number(file, 28, 2)?)?;
        let first = number(block, 0, 1)?;
        let count = if first < 128 { first } else { number(block, 1, 1)? << 7 | (first - 128) };
        let (mut rest, mut keys) = (block.get(6..)?, Vec::new());
        for _ in 0..count {
            let records = part(rest, 8, 9 * number(rest, 4, 1)?)?;
            let parts = records.chunks(9).map(|record| {
                let place = (number(record, 0, 2)? & 0x3fff).checked_sub(1)?;
                let taken = number(record, 7, 2)?;
                Some((place, columns.get(place)?.length.is_none_or(|length| taken >= length)))
            });
            let is_hashed = number(rest, 5, 1)? == LONG_HASH;
            let is_ordered = !is_hashed && number(rest, 0, 2)? & (FULLTEXT | SPATIAL) == 0;
            let is_unique = is_hashed || number(rest, 0, 2)? & NOT_UNIQUE == 0;
            let is_fulltext = number(rest, 0, 2)? & FULLTEXT != 0;
            keys.push(Key {
                name: String::new(),
                parts: parts.collect::<Option<_>>()?,
                is_hashed,
                is_ordered,
                is_fulltext,
                is_unique,
            });
            rest = &rest[8 + records.len()..];
        }
        for (key, name) in keys.iter_mut().zip(rest.split(|&byte| byte == 255).skip(1)) {
            key.name = String::from_utf8_lossy(name).into();
        }
        let is_plain = |&(place, is_whole): &(usize, bool)| {
            is_whole && !columns[place].is_nullable && !columns[place].is_virtual
        };
        let has_row_key = rest.starts_with(b"\xffPRIMARY\xff")
            || keys
                .first()
                .is_some_and(|key| key.is_unique && key.is_ordered && key.parts.iter().all(is_plain));
        Some(Self { columns, keys, has_row_key })
    }

    /// Whether it has a primary key, or a unique key that the server takes for one: on whole columns that are `NOT NULL`.
    pub fn has_row_key(&self) -> bool {
        self.has_row_key
    }

    /// The columns' names in lower case, in their order.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().map(|column| &*column.name)
    }

    /// Whether InnoDB needs the server to compute a column of an index. A hashed key has a hidden one.
    pub fn has_virtual_key(&self) -> bool {
        let is_virtual = |&(place, _): &(usize, bool)| self.columns[place].is_virtual;
        self.keys.iter().any(|key| key.is_hashed || key.parts.iter().any(is_virtual))
    }

    /// Whether a key has a value that is computed in some time zone. `expressions` are those of the virtual columns, by place.
    pub fn has_key_by_zone(&self, expressions: &[(usize, Vec<u8>)]) -> bool {
        let mut by_zone = Vec::new();
        // A virtual column can use only those before it.
        for (place, text) in expressions {
            let reads_zone = |word: &[u8]| {
                let name = String::from_utf8_lossy(word).trim_matches('`').to_lowercase();
                let is_named = |(at, it): (usize, &Column)| {
                    it.name == name && (it.is_timestamp || by_zone.contains(&at))
                };
                word == b"from_unixtime"
                    || word == b"unix_timestamp"
                    || self.columns.iter().enumerate().any(is_named)
            };
            if self.columns.get(*place).is_some_and(|it| it.is_timestamp)
                || crate::tokens(text).any(reads_zone)
            {
                by_zone.push(*place);
            }
        }
        self.keys.iter().flat_map(|key| &key.parts).any(|(place, _)| by_zone.contains(place))
    }

    /// The place of each key that names a virtual column, and whether it is unique.
    pub fn keys_on_virtual_columns(&self) -> impl Iterator<Item = (usize, bool)> {
        let names_one = |key: &Key| key.parts.iter().any(|&(place, _)| self.columns[place].is_virtual);
        self.keys
            .iter()
            .enumerate()
            .filter(move |(_, key)| names_one(key))
            .map(|(at, key)| (at, key.is_unique))
    }

    /// Whether it has such a key that `former` lacks, which has the same columns.
    pub fn gains_key_on_virtual_column(&self, former: &Self) -> bool {
        self.keys_on_virtual_columns().any(|(at, _)| !former.keys.contains(&self.keys[at]))
    }

    /// Whether the column at `place` holds integers or text.
    pub fn is_integer_or_text(&self, place: usize) -> bool {
        self.columns.get(place).is_some_and(|it| it.is_integer_or_text)
    }

    /// The parts of each ordered index. InnoDB ends each with the rest of the primary key.
    fn ordered(&self) -> impl Iterator<Item = Vec<(usize, bool)>> {
        let primary = self.keys.first().filter(|_| self.has_row_key).map_or(&[][..], |key| &key.parts);
        self.keys.iter().filter(|key| key.is_ordered).map(move |key| {
            let is_missing =
                |it: &&(usize, bool)| !key.parts.contains(it) && !key.parts.contains(&(it.0, true));
            key.parts.iter().chain(primary.iter().filter(is_missing)).copied().collect()
        })
    }

    /// The places of the columns of each ordered index, as it is declared. The primary key is the first.
    pub fn ordered_keys(&self) -> impl Iterator<Item = Vec<usize>> {
        self.keys.iter().filter(|key| key.is_ordered).map(|key| key.parts.iter().map(|it| it.0).collect())
    }

    /// The name of each ordered index, and the places of the columns by which InnoDB sorts it.
    pub fn sort_orders(&self) -> impl Iterator<Item = (&str, Vec<usize>)> {
        let names = self.keys.iter().filter(|key| key.is_ordered).map(|key| &*key.name);
        names.zip(self.ordered().map(|parts| parts.iter().map(|it| it.0).collect()))
    }

    /// The places of the columns of each unique key.
    pub fn unique_keys(&self) -> impl Iterator<Item = Vec<usize>> {
        self.keys.iter().filter(|key| key.is_unique).map(|key| key.parts.iter().map(|it| it.0).collect())
    }

    /// Whether it has a [primary key](Self::has_row_key), and that is on no prefix of a column.
    pub fn has_whole_row_key(&self) -> bool {
        self.has_row_key && self.keys.first().is_some_and(|key| key.parts.iter().all(|it| it.1))
    }

    /// Whether no unique key is on a prefix of a column.
    pub fn are_unique_keys_whole(&self) -> bool {
        self.keys.iter().filter(|key| key.is_unique).flat_map(|key| &key.parts).all(|it| it.1)
    }

    /// The collation of each `CHAR` of which an ordered index has only a prefix.
    pub fn collations_of_cut_chars(&self) -> impl Iterator<Item = usize> {
        let parts = self.keys.iter().filter(|key| key.is_ordered).flat_map(|key| &key.parts);
        parts.filter_map(|&(place, is_whole)| match self.columns[place] {
            Column { kind: Kind::Text { collation }, is_padded: true, .. } if !is_whole => Some(collation),
            _ => None,
        })
    }

    /// Whether no index is hashed, `SPATIAL` or `FULLTEXT`.
    pub fn are_all_ordered(&self) -> bool {
        self.keys.iter().all(|key| key.is_ordered)
    }

    /// The place of the column with `AUTO_INCREMENT`.
    pub fn auto_increment(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.is_auto_increment)
    }

    /// The place of each column of a `FULLTEXT` index, with the bytes of a record that leave it no words if they are zero.
    pub fn texts(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        let parts = self.keys.iter().filter(|key| key.is_fulltext).flat_map(|key| &key.parts);
        parts.map(|&(place, _)| (place, self.columns[place].telling_bytes.clone()))
    }

    /// The most parts that an index has, with those that it takes from the primary key.
    pub fn most_parts(&self) -> usize {
        self.ordered().map(|parts| parts.len()).max().unwrap_or(0)
    }

    /// Whether an index begins with the whole of these columns.
    pub fn has_index_on(&self, names: &[String]) -> bool {
        self.ordered().any(|parts| {
            let start =
                parts.iter().map_while(|&(place, is_whole)| is_whole.then(|| &self.columns[place].name));
            start.take(names.len()).eq(names)
        })
    }

    /// The places of those of these columns that it has.
    pub fn places(&self, names: &[String]) -> Vec<usize> {
        (0..self.columns.len()).filter(|&place| names.contains(&self.columns[place].name)).collect()
    }

    /// These columns, and the others of each index that begins with the first of them.
    pub fn indexed_with(&self, names: &[String]) -> Vec<String> {
        let name = |&(place, _): &(usize, bool)| &self.columns[place].name;
        let parts =
            Vec::from_iter(self.ordered().filter(|it| it.first().map(name) == names.first()).flatten());
        names.iter().chain(parts.iter().map(name)).cloned().collect()
    }

    /// Whether each of these columns can be `NULL`.
    pub fn are_nullable(&self, names: &[String]) -> bool {
        names.iter().all(|name| self.column(name).is_some_and(|it| it.is_nullable))
    }

    /// Whether these columns surely have room for any value of those of `other`. InnoDB does not pad a `BINARY` one.
    pub fn can_hold(&self, names: &[String], other: &Self, other_names: &[String]) -> bool {
        names.iter().zip(other_names).all(|(own, theirs)| {
            self.column(own).zip(other.column(theirs)).is_none_or(|(own, theirs)| {
                let may_be_padded = own.kind == Kind::Bytes && own.length.is_some();
                own.is_nullable >= theirs.is_nullable && own.length >= theirs.length && !may_be_padded
            })
        })
    }

    /// Whether a foreign key can join these columns to those of `other`.
    pub fn are_like(&self, names: &[String], other: &Self, other_names: &[String]) -> bool {
        names.iter().zip(other_names).all(|(own, theirs)| {
            self.column(own).zip(other.column(theirs)).is_some_and(|(own, theirs)| own.kind == theirs.kind)
        })
    }

    fn column(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name == name)
    }
}

impl Column {
    fn parse(record: &[u8], name: &[u8]) -> Option<Self> {
        let (flags, code) = (number(record, 8, 2)?, number(record, 13, 1)?);
        let collation = number(record, 11, 1)? << 8 | number(record, 14, 1)?;
        let string = if collation == BINARY_COLLATION { Kind::Bytes } else { Kind::Text { collation } };
        let integer = |code, is_signed| {
            let bytes = match code {
                1 | 13 => 1,
                2 => 2,
                9 | 11 | 14 => 3,
                3 | 7 | 10 => 4,
                _ => 8,
            };
            Kind::Integer { bytes, is_signed }
        };
        // The numbers are those of the server's `enum_field_types`.
        let (kind, length) = match code {
            1..=3 | 8 | 9 => (integer(code, flags & SIGNED != 0), None),
            // `YEAR`, and `TIMESTAMP` in the old format.
            7 | 13 => (integer(code, false), None),
            // `DATE`, and the other times in the old format.
            10..=12 | 14 => (integer(code, true), None),
            // `ENUM` and `SET` have the code of their integer among their flags.
            247 | 248 => (integer(flags >> 3 & 15, false), None),
            // `BIT`, the times and `DECIMAL`.
            16..=19 | 246 => (Kind::Bytes, None),
            15 | 253 | 254 => (string, Some(number(record, 3, 2)?)),
            // No index has all of a blob.
            249..=252 | 255 => (Kind::Other(code), Some(usize::MAX)),
            _ => (Kind::Other(code), None),
        };
        // All strings but a `CHAR` begin with their length.
        let (start, bytes) = (number(record, 5, 3)?.saturating_sub(1), number(record, 3, 2)?);
        let telling = match code {
            15 => 1 + usize::from(bytes > 255),
            249 => 1,
            252 => 2,
            250 => 3,
            251 => 4,
            _ => bytes,
        };
        let name = String::from_utf8_lossy(name).to_lowercase();
        Some(Self {
            name,
            kind,
            length,
            telling_bytes: start..start + telling,
            is_padded: code == 254,
            is_integer_or_text: matches!(code, 1..=3 | 8 | 9 | 15 | 249..=254),
            is_timestamp: matches!(code, 7 | 17),
            is_nullable: flags & NULLABLE != 0,
            is_virtual: false,
            is_auto_increment: number(record, 10, 1)? == AUTO_INCREMENT,
        })
    }
}
