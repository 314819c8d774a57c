//! A statement that can be sent either as text or as a prepared statement with parameters.

use synod_mysql_protocol::Value;

#[derive(Clone, Debug, Default)]
pub struct Sql {
    /// With its values written out.
    pub text: String,
    /// With `?` in their places.
    pub template: String,
    pub parameters: Vec<Value>,
}

/// Joins words and other pieces of SQL with blanks.
macro_rules! sql {
    ($($piece:expr),+ $(,)?) => { Sql::join([$(Sql::from($piece)),+], " ") };
}
pub(super) use sql;

impl Sql {
    /// Without the comments that only steer MariaDB's plan. Synod would run them too, and has no index hints.
    pub fn without_hints(&self) -> Self {
        let strip = |text: &str| {
            let mut parts = text.split("/*M!");
            let start = parts.next().unwrap_or_default().to_owned();
            parts.fold(start, |kept, part| kept + part.split_once("*/").unwrap().1)
        };
        Self { text: strip(&self.text), template: strip(&self.template), parameters: self.parameters.clone() }
    }

    pub fn join(pieces: impl IntoIterator<Item = Self>, between: &str) -> Self {
        let mut whole = Self::default();
        for piece in pieces.into_iter().filter(|piece| !piece.text.is_empty()) {
            let between = if whole.text.is_empty() { "" } else { between };
            whole.text.extend([between, &piece.text]);
            whole.template.extend([between, &piece.template]);
            whole.parameters.extend(piece.parameters);
        }
        whole
    }

    /// The same shape, with each positive integer larger by `step`.
    pub fn with_larger_integers(&self, step: i64) -> Self {
        let mut values = self.parameters.iter().map(|value| match *value {
            Value::Int(int) if int > 0 => Value::Int(int.saturating_add(step)),
            _ => value.clone(),
        });
        let pieces =
            self.template.split('?').flat_map(|words| [words.into(), values.next().map(Self::from).into()]);
        Self::join(pieces, "")
    }

    pub fn tuple(items: impl IntoIterator<Item = Self>) -> Self {
        sql!("(", Self::join(items, ", "), ")")
    }
}

impl From<&str> for Sql {
    fn from(words: &str) -> Self {
        Self { text: words.into(), template: words.into(), parameters: Vec::new() }
    }
}

impl From<String> for Sql {
    fn from(words: String) -> Self {
        words.as_str().into()
    }
}

impl From<Option<Sql>> for Sql {
    fn from(piece: Option<Sql>) -> Self {
        piece.unwrap_or_default()
    }
}

impl From<Value> for Sql {
    fn from(value: Value) -> Self {
        let text = match (&value, value.as_str()) {
            (Value::Null, _) => "NULL".into(),
            (Value::Double(double), _) => format!("{double:e}"),
            (Value::Bytes(_), Some(text)) => {
                format!("'{}'", text.replace('\\', "\\\\").replace('\'', "''").replace('\0', "\\0"))
            }
            _ => value.to_string(),
        };
        Self { text, template: "?".into(), parameters: vec![value] }
    }
}
