//! Separates a request into its *shape* and its literals, in one pass that is much cheaper than parsing.
//!
//! The shape is the request with `?` for each literal, as a client would have prepared it. Requests of one
//! shape can share their parsed statements and their plans.

use std::ops::Range;

use super::lexer::{self, Lexer, Token, TokenKind, is_word};
use crate::Value;

/// The values of a statement's `?`.
#[derive(Clone, Copy)]
pub struct Parameters<'v> {
    pub values: &'v [Value<'v>],
    /// The numbers of those that were sent as unsigned integers.
    pub unsigned: &'v [usize],
    /// The request in which the client wrote them as literals, if it did.
    pub lifted_from: Option<&'v [u8]>,
}

impl Parameters<'_> {
    pub const NONE: Parameters<'static> = Parameters { values: &[], unsigned: &[], lifted_from: None };

    /// Whether `text`, which is as for [`Self::restore`], has an unsigned parameter.
    pub fn has_unsigned(&self, text: &[u8], end: usize) -> bool {
        let is_within =
            |index: &usize| *index < end && end - index <= memchr::memchr_iter(b'?', text).count();
        self.unsigned.iter().any(is_within)
    }

    /// Gives `text` as the client wrote it. It is a part of a statement, whose last `?` is the one before
    /// parameter number `end`.
    #[cold]
    pub fn restore(&self, text: &[u8], end: usize) -> Vec<u8> {
        let Some(request) = self.lifted_from else { return text.to_vec() };
        let mut literals = Vec::new();
        lift_literals(request, &mut Vec::new(), |_, written| literals.push(written));
        let mut restored = Vec::new();
        let pieces = text.split(|&byte| byte == b'?');
        let mut literals = literals[end + 1 - pieces.clone().count()..end].iter();
        for piece in pieces {
            restored.extend_from_slice(piece);
            restored.extend_from_slice(literals.next().copied().unwrap_or_default());
        }
        restored
    }
}

/// Appends the shape of `request` to `shape`, and calls `lifted` with each literal's value and text.
///
/// Literals stay where they are more than values: in a select list they are also headings, and in `ORDER BY`
/// they name columns. The result is `None` for a request that only the parser can make sense of, such as one
/// with a comment.
pub fn lift_literals<'a>(
    request: &'a [u8],
    shape: &mut Vec<u8>,
    mut lifted: impl FnMut(Value<'a>, &'a [u8]),
) -> Option<()> {
    if memchr::memchr(b'?', request).is_some() {
        return None;
    }
    let (mut at, mut copied, mut is_lifting) = (0, 0, false);
    let mut replace = |shape: &mut Vec<u8>, literal: Range<usize>| {
        shape.extend_from_slice(&request[copied..literal.start]);
        shape.push(b'?');
        copied = literal.end;
    };
    while let Some(&byte) = request.get(at) {
        let mut start = at;
        at += 1;
        match byte {
            b' ' | b',' => {}
            _ if is_word(byte) && !byte.is_ascii_digit() => {
                at += request[at..].iter().take_while(|&&byte| is_word(byte)).count();
                is_lifting = lifts_after(&request[start..at]).unwrap_or(is_lifting);
            }
            // Most literals are small integers, which need no lexer.
            b'0'..=b'9' if is_lifting && let Some((mut int, digits)) = small_integer(&request[start..]) => {
                at = start + digits;
                if has_sign(&request[..start]) {
                    (int, start) = (-int, start - 1);
                }
                lifted(Value::Int(int), &request[start..at]);
                replace(shape, start..at);
            }
            b'0'..=b'9' | b'\'' | b'"' | b'`' => {
                let Token { kind, end, .. } = Lexer::starting_at(request, start).next();
                at = end;
                let text = &request[start..at];
                let mut value = match kind {
                    TokenKind::Word | TokenKind::Quoted => continue,
                    TokenKind::Invalid | TokenKind::Hex => return None,
                    _ if !is_lifting => continue,
                    TokenKind::String { escaped } => Value::Bytes(lexer::unquote(text, escaped)),
                    kind => lexer::number(kind, text)?,
                };
                if has_sign(&request[..start])
                    && let Some(negated) = value.negated()
                {
                    (value, start) = (negated, start - 1);
                }
                lifted(value, &request[start..at]);
                replace(shape, start..at);
            }
            b';' => is_lifting = false,
            b'#' | b'-' | b'/' | b'.' => {
                if let [b'#', ..] | [b'-', b'-', ..] | [b'/', b'*', ..] | [b'.', b'0'..=b'9', ..] =
                    request[start..]
                {
                    return None;
                }
            }
            _ => {}
        }
    }
    shape.extend_from_slice(&request[copied..]);
    Some(())
}

/// The value and the length of the token that `text` starts with, if it is an integer of up to 18 digits.
#[inline]
fn small_integer(text: &[u8]) -> Option<(i64, usize)> {
    let (mut int, mut digits) = (0, 0);
    for &byte in text.iter().take(18).take_while(|byte| byte.is_ascii_digit()) {
        (int, digits) = (int * 10 + i64::from(byte - b'0'), digits + 1);
    }
    text.get(digits).is_none_or(|&byte| !is_word(byte) && byte != b'.').then_some((int, digits))
}

/// Whether the text `before` a number ends in its sign. That belongs to the number, so that debits and
/// credits have one shape.
#[inline]
fn has_sign(before: &[u8]) -> bool {
    matches!(before, [rest @ .., b'-'] if matches!(rest.trim_ascii_end().last(), Some(b'(' | b',' | b'=')))
}

/// Whether the literals after `word` are lifted, if that word decides it. A wrong guess only keeps a request
/// out of the cache, which checks where each `?` has ended up.
#[inline]
fn lifts_after(word: &[u8]) -> Option<bool> {
    let lower = |byte: u8| byte | 0x20;
    match *word {
        [a, b, c, d, e] => match &[a, b, c, d, e].map(lower) {
            b"where" => Some(true),
            b"order" | b"limit" => Some(false),
            _ => None,
        },
        [a, b, c, d, e, f] => matches!(&[a, b, c, d, e, f].map(lower), b"insert" | b"update").then_some(true),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shape(request: &str) -> Option<String> {
        let mut shape = Vec::new();
        lift_literals(request.as_bytes(), &mut shape, |_, _| {})?;
        Some(String::from_utf8(shape).unwrap())
    }

    #[test]
    fn only_literals_that_are_mere_values_are_lifted() {
        for (request, wanted) in [
            (
                "UPDATE t1 SET a = a -5, `b 2` = -1.5 WHERE 3x = 'it''s'",
                "UPDATE t1 SET a = a -?, `b 2` = ? WHERE 3x = ?",
            ),
            (
                "SELECT 1, 'a' FROM t WHERE a > 2 ORDER BY 1 LIMIT 3",
                "SELECT 1, 'a' FROM t WHERE a > ? ORDER BY 1 LIMIT 3",
            ),
            ("insert into t values (1e3, '-- ;'); select 2", "insert into t values (?, ?); select 2"),
        ] {
            assert_eq!(shape(request).as_deref(), Some(wanted));
        }
        for request in ["SELECT ?", "SELECT 1 -- 2", "SELECT /*!1*/", "SELECT .5", "SELECT 'a", "SELECT 0x1"]
        {
            assert_eq!(shape(request), None, "{request}");
        }
    }
}
