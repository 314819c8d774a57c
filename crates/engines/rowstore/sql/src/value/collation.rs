//! Turns text into bytes that compare as the text does in its column's collation.

use std::collections::HashMap;
use std::sync::LazyLock;

use synod_transactions::Collation;

use super::Value;
use crate::error::{Error, Result};
use crate::limits::work;

/// The character that stands for each one of `utf8mb4_general_ci` that does not stand for itself. In the file, it begins each
/// group of those that compare equal. A test holds that against the answers of a MariaDB server.
static WEIGHTS: LazyLock<HashMap<char, char>> = LazyLock::new(|| {
    let groups = include_str!("alike.txt").split_ascii_whitespace();
    groups.flat_map(|group| group.chars().skip(1).zip(group.chars().take(1).cycle())).collect()
});

fn weight(letter: char) -> char {
    match letter {
        '\0'..='\x7f' => letter.to_ascii_uppercase(),
        '\u{10000}'.. => char::REPLACEMENT_CHARACTER,
        _ => WEIGHTS.get(&letter).copied().unwrap_or(letter),
    }
}

fn without_last_blanks(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]
}

/// What no collation overlooks in printable ASCII. Those of some languages take `ch` for `c`, or one of these letters for another.
fn outline(text: &[u8]) -> impl Iterator<Item = u8> {
    text.iter().filter_map(|byte| match byte.to_ascii_lowercase() {
        b' ' | b'h' => None,
        b'j' | b'y' => Some(b'i'),
        b'v' | b'w' => Some(b'u'),
        other => Some(other),
    })
}

/// Keys are ordered as bytes. That is also the order of padded text, unless it has a character below the blank.
pub fn check_byte_order(text: &[u8]) -> Result<()> {
    if text.iter().any(|&byte| byte < b' ') {
        return Err(Error::unsupported(
            "ordering a key in utf8mb4_bin by a control character; say COLLATE utf8mb4_nopad_bin",
        ));
    }
    Ok(())
}

impl Value<'_> {
    /// A string without its last blanks, to be compared as bytes with a padded key: for order, or else only for equality.
    pub(crate) fn trimmed(self, for_order: bool) -> Result<Self> {
        let Self::Bytes(text) = &self else { return Ok(self) };
        if for_order {
            check_byte_order(text)?;
        }
        work::allocate(text.len()).map(|()| Self::Bytes(without_last_blanks(text).to_vec().into()))
    }

    /// Refuses two strings unless every collation compares them as their bytes do: for order, or else only for equality.
    pub(crate) fn check_in_any_collation(&self, other: &Value<'_>, for_order: bool) -> Result<()> {
        let (Self::Bytes(left), Value::Bytes(right)) = (self, other) else { return Ok(()) };
        work::spend(work::NODE + left.len() + right.len())?;
        let mut both = left.iter().chain(right.iter());
        let is_certain = match for_order {
            true => both.all(|byte| matches!(byte, b'0'..=b'9' | b'-' | b'.')),
            false => both.all(|byte| matches!(byte, b' '..=b'~')) && outline(left).ne(outline(right)),
        };
        if is_certain || left == right {
            return Ok(());
        }
        Err(Error::unsupported("comparing these literals in a collation other than utf8mb4_bin"))
    }

    /// What a string is compared by.
    pub(crate) fn sort_key(&self, collation: Collation) -> Result<Value<'_>> {
        let (Self::Bytes(text), Collation::Usual | Collation::Padded) = (self, collation) else {
            return Ok(self.borrowed());
        };
        work::allocate(3 * text.len())?;
        let folded;
        let mut text = without_last_blanks(text);
        if collation == Collation::Usual {
            let unfit = |_| Error::unsupported("comparing text with bytes that are not UTF-8");
            folded = String::from_iter(str::from_utf8(text).map_err(unfit)?.chars().map(weight));
            text = folded.as_bytes();
        }
        // The end stands for endless blanks. So it sorts after blanks that lead to a lower byte, and before all other blanks.
        let mut key = Vec::with_capacity(text.len() + 2);
        for piece in text.split_inclusive(|&byte| byte != b' ') {
            let (&last, blanks) = piece.split_last().expect("no piece is empty");
            key.extend(blanks.iter().flat_map(|_| [b' ', if last < b' ' { 0 } else { 2 }]));
            key.push(last);
        }
        key.extend([b' ', 1]);
        Ok(Value::Bytes(key.into()))
    }
}
