//! Random tables, and values that crowd around the edges of their columns.

use rand::prelude::*;
use synod_mysql_protocol::Value;

use super::statement::{Sql, sql};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Int,
    BigInt,
    Decimal(usize, usize),
    Char(usize),
    VarChar(usize),
    VarBinary(usize),
    TinyText,
    TinyBlob,
}

impl Kind {
    fn random(rng: &mut StdRng, in_key: bool) -> Self {
        let length = rng.random_range(2..6);
        match rng.random_range(0..if in_key { 9 } else { 11 }) {
            0 | 1 => Self::Int,
            2 | 3 => Self::BigInt,
            4 | 5 => {
                let (precision, scale) =
                    *[(4, 2), (6, 0), (10, 3), (18, 4), (28, 10), (5, 5)].choose(rng).unwrap();
                Self::Decimal(precision, scale)
            }
            6 => Self::Char(length),
            7 => Self::VarChar(length),
            8 => Self::VarBinary(length),
            9 => Self::TinyText,
            _ => Self::TinyBlob,
        }
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Int | Self::BigInt | Self::Decimal(..))
    }

    pub fn is_binary(self) -> bool {
        matches!(self, Self::VarBinary(_) | Self::TinyBlob)
    }

    fn name(self) -> String {
        match self {
            Self::Decimal(precision, scale) => format!("DECIMAL({precision},{scale})"),
            other => format!("{other:?}").to_uppercase(),
        }
    }

    /// A value that usually fits, and often collides with another.
    pub fn value(self, rng: &mut StdRng) -> Sql {
        if rng.random_ratio(1, 12) {
            return self.odd_value(rng);
        }
        match self {
            Self::Int | Self::BigInt => Value::Int(rng.random_range(-6..14)).into(),
            Self::Decimal(precision, scale) => decimal(rng, (precision - scale).min(1), scale.min(2)).into(),
            Self::VarBinary(_) | Self::TinyBlob if rng.random() => {
                let bytes =
                    (0..rng.random_range(0..3)).map(|_| *["00", "01", "61", "ff"].choose(rng).unwrap());
                format!("x'{}'", bytes.collect::<String>()).into()
            }
            _ => string(rng, 2).into(),
        }
    }

    /// A value that has to be rounded or converted, or that just fits or just does not.
    fn odd_value(self, rng: &mut StdRng) -> Sql {
        let text = |text: &str| Value::Bytes(text.into());
        match (self, rng.random_range(0..8)) {
            (_, 0) => Value::Null,
            (Self::Int, 1..4) => {
                Value::Int(*[i32::MAX, i32::MIN].choose(rng).unwrap() as i64 + rng.random_range(-1..2))
            }
            (Self::BigInt, 1..4) => {
                Value::Int(*[i64::MAX, i64::MAX - 1, i64::MIN + 1, 1 << 40].choose(rng).unwrap())
            }
            (Self::Decimal(precision, scale), 1..4) => {
                let (whole, fraction) =
                    (precision - scale + rng.random_range(0..2), scale + rng.random_range(1..3));
                decimal(rng, whole, fraction)
            }
            (Self::Char(length) | Self::VarChar(length) | Self::VarBinary(length), 1..5) => {
                string(rng, length + 2)
            }
            (Self::TinyText | Self::TinyBlob, 1..5) => {
                text(&("é".repeat(100) + &"a".repeat(54) + ["a", "ab", "a  "].choose(rng).unwrap()))
            }
            (_, 4 | 5) if self.is_number() => {
                text(["7", " 3 ", "-2.5", "1.5e1", "0.125", "+4"].choose(rng).unwrap())
            }
            (_, 6) if self.is_number() => Value::Double(*[2.5, 3.5, -0.5, 0.25, 7.0].choose(rng).unwrap()),
            (Self::VarBinary(_) | Self::TinyBlob, _) => string(rng, 3),
            _ if self.is_number() => decimal(rng, 1, 1),
            _ => string(rng, 3),
        }
        .into()
    }
}

pub fn decimal(rng: &mut StdRng, whole: usize, fraction: usize) -> Value {
    let sign = if rng.random_ratio(1, 4) { "-" } else { "" };
    let mut digits =
        |count| (0..count).map(|_| *['0', '1', '5', '9', '4'].choose(rng).unwrap()).collect::<String>();
    let (whole, fraction) = (digits(whole), digits(fraction.max(1)));
    let whole = whole.trim_start_matches('0');
    // MariaDB keeps the sign of a zero parameter, and then finds it unequal to zero.
    let sign = if whole.is_empty() && fraction.trim_matches('0').is_empty() { "" } else { sign };
    Value::Decimal(format!("{sign}{whole:0>1}.{fraction}").into())
}

pub fn string(rng: &mut StdRng, longest: usize) -> Value {
    let letters = ['a', 'a', 'b', 'A', 'z', '1', ' ', 'é', '😀', '\'', '\\'];
    Value::Bytes(
        (0..rng.random_range(0..=longest)).map(|_| *letters.choose(rng).unwrap()).collect::<String>().into(),
    )
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub kind: Kind,
    pub nullable: bool,
}

#[derive(Clone, Debug)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    pub key: Vec<Column>,
}

impl Table {
    /// A table, and the statement that creates it. The statement may have a default that does not fit.
    pub fn random(rng: &mut StdRng, name: &str) -> (Self, Sql) {
        let (keyed, others) = (rng.random_range(1..4), rng.random_range(1..5));
        let column = |index| Column {
            name: format!("c{index}"),
            kind: Kind::random(rng, index < keyed),
            nullable: index >= keyed && rng.random_ratio(2, 3),
        };
        let mut columns: Vec<_> = (0..keyed + others).map(column).collect();
        let key = columns[..keyed].to_vec();
        columns.shuffle(rng);
        let definitions = columns.iter().map(|column| {
            let implied = key.iter().any(|part| part.name == column.name) && rng.random_ratio(2, 3);
            let null = if column.nullable || implied { "" } else { "NOT NULL" };
            let default = match column.kind {
                Kind::TinyText | Kind::TinyBlob => None,
                // MariaDB's DESCRIBE garbles other defaults.
                kind => Some(kind.value(rng).text)
                    .filter(|it| it.is_ascii() && !it.contains("ff") && it != "NULL"),
            };
            let default = default.filter(|_| rng.random_ratio(1, 3)).map(|value| sql!("DEFAULT", value));
            sql!(&*column.name, column.kind.name(), null, default)
        });
        let primary_key =
            sql!("PRIMARY KEY", Sql::tuple(key.iter().map(|column| column.name.as_str().into())));
        let create = sql!("CREATE TABLE", name, Sql::tuple(definitions.chain([primary_key])));
        (Self { name: name.into(), columns, key }, create)
    }
}
