//! The type of each expression, known before any row is read.

use synod_transactions::Table;

use super::Expr;
use crate::error::{Error, Result};
use crate::syntax::ast::Arithmetic;
use crate::value::DIVISION_DIGITS;
use crate::{Column, ColumnType, Origin, Value};

/// The most digits that a computed decimal shows after its point.
const MAX_SCALE: u8 = 38;

/// What MySQL declares for a computed decimal at most. Clients use it only to size things.
const MAX_PRECISION: u8 = 65;

/// Ordered so that a mixture of classes has the greatest of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Null,
    Int,
    Decimal,
    Double,
    Text,
    Binary,
}

impl Class {
    pub fn is_number(self) -> bool {
        matches!(self, Self::Int | Self::Decimal | Self::Double)
    }
}

impl ColumnType {
    pub(crate) fn class(self) -> Class {
        match self {
            Self::Null => Class::Null,
            Self::Int | Self::BigInt => Class::Int,
            Self::Decimal { .. } => Class::Decimal,
            Self::Double => Class::Double,
            Self::Char(_) | Self::VarChar(_) | Self::Text(_) => Class::Text,
            Self::VarBinary(_) | Self::Blob(_) => Class::Binary,
        }
    }

    pub(crate) fn scale(self) -> u8 {
        if let Self::Decimal { scale, .. } = self { scale } else { 0 }
    }

    pub(crate) fn computed(class: Class, scale: u8) -> Self {
        match class {
            Class::Null => Self::Null,
            Class::Int => Self::BigInt,
            Class::Decimal => Self::Decimal { precision: MAX_PRECISION, scale: scale.min(MAX_SCALE) },
            Class::Double => Self::Double,
            Class::Text => Self::Text(u32::MAX),
            Class::Binary => Self::Blob(u32::MAX),
        }
    }

    pub(crate) fn of(value: &Value<'_>) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Int(_) => Self::BigInt,
            Value::Decimal(decimal) => Self::computed(Class::Decimal, decimal.scale()),
            Value::Double(_) => Self::Double,
            Value::Bytes(bytes) => Self::VarChar(bytes.len() as u32),
        }
    }

    pub(crate) fn stored(kind: synod_transactions::ColumnType) -> Self {
        use synod_transactions::ColumnType as Stored;
        match kind {
            Stored::Int => Self::Int,
            Stored::BigInt => Self::BigInt,
            Stored::Decimal { precision, scale } => Self::Decimal { precision, scale },
            Stored::Char(length) => Self::Char(length),
            Stored::VarChar(length) => Self::VarChar(length),
            Stored::VarBinary(length) => Self::VarBinary(length),
            Stored::Text(length) => Self::Text(length),
            Stored::Blob(length) => Self::Blob(length),
        }
    }

    /// The type that a value takes on in arithmetic.
    pub(crate) fn numeric(self) -> Result<Self> {
        match self.class() {
            // MySQL reads some binary literals as big-endian integers and others as digits.
            Class::Binary => Err(Error::unsupported("binary strings used as numbers")),
            Class::Null | Class::Text => Ok(Self::Double),
            class => Ok(Self::computed(class, self.scale())),
        }
    }

    pub(crate) fn arithmetic(operator: Arithmetic, left: Self, right: Self) -> Result<Self> {
        let class = left.numeric()?.class().max(right.numeric()?.class());
        Ok(match operator {
            Arithmetic::Quotient => Self::BigInt,
            Arithmetic::Divide => Self::computed(class.max(Class::Decimal), left.scale() + DIVISION_DIGITS),
            Arithmetic::Multiply => Self::computed(class, left.scale() + right.scale()),
            _ => Self::computed(class, left.scale().max(right.scale())),
        })
    }

    /// Checks that values of the two types can be compared, or one stored as the other.
    pub(crate) fn meets(self, other: Self) -> Result<()> {
        if self.class().is_number() || other.class().is_number() {
            self.numeric().and(other.numeric())?;
        }
        Ok(())
    }
}

/// An expression and its type.
#[derive(Debug)]
pub struct Typed<'q> {
    pub expr: Expr<'q>,
    pub kind: ColumnType,
}

impl<'q> Typed<'q> {
    pub fn constant(value: Value<'q>) -> Self {
        Self { kind: ColumnType::of(&value), expr: Expr::Constant(value) }
    }

    /// The expression as it is shown and compared: without the spare digits that quotients carry.
    pub fn shown(self) -> Expr<'q> {
        match (&self.expr, self.kind) {
            (Expr::Column(_), _) => self.expr,
            (Expr::Parameter(_), kind) if kind.scale() < MAX_SCALE => self.expr,
            (Expr::Constant(Value::Decimal(decimal)), _) if decimal.scale() <= MAX_SCALE => self.expr,
            (_, ColumnType::Decimal { scale, .. }) => Expr::Round(scale, Box::new(self.expr)),
            _ => self.expr,
        }
    }
}

/// Describes a table's column as a result's.
pub fn table_column(table: &Table, index: usize) -> Column {
    let column = &table.columns[index];
    let origin = Origin {
        database: table.database.clone(),
        table: table.name.clone(),
        column: column.name.clone(),
        primary_key: table.key.contains(&index),
    };
    Column {
        name: column.name.clone(),
        origin: Some(origin),
        kind: ColumnType::stored(column.kind),
        nullable: column.nullable,
    }
}
