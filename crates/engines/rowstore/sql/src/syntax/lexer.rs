//! Cuts a query into tokens. It never allocates and never fails: bad input is a [`TokenKind::Invalid`].

use std::borrow::Cow;

use super::keyword::Keyword;
use crate::Value;

/// `/*!NNNNN ... */` and `/*M!NNNNN ... */` are code for servers of at least that version. This is the last of MariaDB 10.11.
const VERSION: u32 = 101_199;
/// MariaDB skips what is meant for these versions of MySQL, unless the comment has the `M`.
const LATER_MYSQL: std::ops::Range<u32> = 50_700..100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    Keyword(Keyword),
    /// A bare word that is no keyword.
    Word,
    /// A name in backticks.
    Quoted,
    Integer,
    /// A number with a point.
    Decimal,
    /// A number with an exponent.
    Float,
    /// A string in quotes; `escaped` if its bytes are not its value as they stand.
    String {
        escaped: bool,
    },
    /// `0xAB` or `x'AB'`.
    Hex,
    /// One character of punctuation.
    Mark(u8),
    LessOrEqual,
    GreaterOrEqual,
    NotEqual,
    NullSafeEqual,
    /// `:=`
    Assign,
    /// `@@`
    SystemVariable,
    /// `<<`, `>>`, `&&` or `||`.
    OtherOperator,
    /// An unfinished string or comment, or a byte that starts nothing.
    Invalid,
    End,
}

#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub kind: TokenKind,
    pub start: usize,
    pub end: usize,
}

#[derive(Clone)]
pub struct Lexer<'a> {
    text: &'a [u8],
    at: usize,
    in_code_comment: bool,
}

#[inline]
pub fn is_word(byte: u8) -> bool {
    static IS_WORD: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0);
        while byte < table.len() {
            table[byte] =
                matches!(byte as u8, b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'_' | b'$' | 0x80..);
            byte += 1;
        }
        table
    };
    IS_WORD[usize::from(byte)]
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        Self::starting_at(text, 0)
    }

    /// `at` must lie between two tokens, and outside any comment.
    pub fn starting_at(text: &'a [u8], at: usize) -> Self {
        Self { text, at, in_code_comment: false }
    }

    pub fn next(&mut self) -> Token {
        loop {
            self.skip_while(|byte| matches!(byte, b' ' | b'\t'..=b'\r'));
            let start = self.at;
            if let Some(kind) = self.token_or_comment() {
                return Token { kind, start, end: self.at };
            }
        }
    }

    fn token_or_comment(&mut self) -> Option<TokenKind> {
        Some(match self.text[self.at..] {
            [] if self.in_code_comment => TokenKind::Invalid,
            [] => TokenKind::End,
            [b'x' | b'X', b'\'', ..] => self.quoted_hex(),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => self.number(),
            [first, ..] if is_word(first) => self.word(),
            [quote @ (b'\'' | b'"' | b'`'), ..] => self.quoted(quote),
            [b'#', ..] | [b'-', b'-'] | [b'-', b'-', 0..=b' ', ..] => {
                self.skip_while(|byte| byte != b'\n');
                return None;
            }
            [b'/', b'*', ..] => return self.comment(),
            [b'*', b'/', ..] if self.in_code_comment => {
                (self.at, self.in_code_comment) = (self.at + 2, false);
                return None;
            }
            [b'<', b'=', b'>', ..] => self.take(3, TokenKind::NullSafeEqual),
            [b'<', b'=', ..] => self.take(2, TokenKind::LessOrEqual),
            [b'>', b'=', ..] => self.take(2, TokenKind::GreaterOrEqual),
            [b'<', b'>', ..] | [b'!', b'=', ..] => self.take(2, TokenKind::NotEqual),
            [b':', b'=', ..] => self.take(2, TokenKind::Assign),
            [b'@', b'@', ..] => self.take(2, TokenKind::SystemVariable),
            [a @ (b'<' | b'>' | b'&' | b'|'), b, ..] if a == b => self.take(2, TokenKind::OtherOperator),
            [mark, ..] if mark.is_ascii_punctuation() => self.take(1, TokenKind::Mark(mark)),
            [_, ..] => self.take(1, TokenKind::Invalid),
        })
    }

    fn take(&mut self, length: usize, kind: TokenKind) -> TokenKind {
        self.at += length;
        kind
    }

    fn peek(&self) -> Option<u8> {
        self.text.get(self.at).copied()
    }

    fn skip_while(&mut self, wanted: impl Fn(u8) -> bool) -> &'a [u8] {
        let rest = &self.text[self.at..];
        let length = rest.iter().position(|&byte| !wanted(byte)).unwrap_or(rest.len());
        self.at += length;
        &rest[..length]
    }

    fn word(&mut self) -> TokenKind {
        Keyword::of(self.skip_while(is_word)).map_or(TokenKind::Word, TokenKind::Keyword)
    }

    fn number(&mut self) -> TokenKind {
        let (start, mut kind) = (self.at, TokenKind::Integer);
        self.skip_while(|byte| byte.is_ascii_digit());
        if self.peek() == Some(b'.') {
            kind = self.take(1, TokenKind::Decimal);
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] =
            self.text[self.at..]
        {
            kind = self.take(2, TokenKind::Float);
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        if kind != TokenKind::Integer || !self.peek().is_some_and(is_word) {
            return kind;
        }
        // A name may begin with digits.
        self.skip_while(is_word);
        match &self.text[start..self.at] {
            [b'0', b'x', digits @ ..] if !digits.is_empty() && digits.iter().all(u8::is_ascii_hexdigit) => {
                TokenKind::Hex
            }
            _ => TokenKind::Word,
        }
    }

    fn quoted_hex(&mut self) -> TokenKind {
        self.at += 2;
        let digits = self.skip_while(|byte| byte.is_ascii_hexdigit());
        if self.peek() == Some(b'\'') && digits.len().is_multiple_of(2) {
            self.take(1, TokenKind::Hex)
        } else {
            TokenKind::Invalid
        }
    }

    fn quoted(&mut self, quote: u8) -> TokenKind {
        let backslash = if quote == b'`' { quote } else { b'\\' };
        let mut escaped = false;
        self.at += 1;
        while let Some(offset) = memchr::memchr2(quote, backslash, &self.text[self.at..]) {
            self.at += offset + 1;
            if self.text[self.at - 1] == quote && self.peek() != Some(quote) {
                return if quote == b'`' { TokenKind::Quoted } else { TokenKind::String { escaped } };
            }
            escaped = true;
            self.at = self.text.len().min(self.at + 1);
        }
        self.at = self.text.len();
        TokenKind::Invalid
    }

    fn comment(&mut self) -> Option<TokenKind> {
        self.at += 2;
        let is_for_mariadb = self.text[self.at..].starts_with(b"M!");
        if (is_for_mariadb || self.peek() == Some(b'!')) && !self.in_code_comment {
            self.at += 1 + usize::from(is_for_mariadb);
            let digits = self.text[self.at..].iter().take(6).take_while(|byte| byte.is_ascii_digit()).count();
            let digits = if digits < 5 { 0 } else { digits };
            let version = &self.text[self.at..self.at + digits];
            let version = version.iter().fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0'));
            if version <= VERSION && (is_for_mariadb || !LATER_MYSQL.contains(&version)) {
                (self.at, self.in_code_comment) = (self.at + digits, true);
                return None;
            }
        }
        match memchr::memmem::find(&self.text[self.at..], b"*/") {
            Some(offset) => self.at += offset + 2,
            None => return Some(self.take(self.text.len() - self.at, TokenKind::Invalid)),
        }
        None
    }
}

/// The value of a token of digits, if it fits.
#[inline]
pub fn unsigned(digits: &[u8]) -> Option<u64> {
    digits.iter().try_fold(0, |sum: u64, digit| sum.checked_mul(10)?.checked_add(u64::from(digit - b'0')))
}

/// The value of a token that is a number, if it is in range.
#[inline]
pub fn number(kind: TokenKind, token: &[u8]) -> Option<Value<'static>> {
    match kind {
        TokenKind::Integer => unsigned(token).map(Value::from).or_else(|| Value::parse_decimal(token)),
        TokenKind::Decimal => Value::parse_decimal(token),
        _ => Value::parse_double(token).ok(),
    }
}

/// The value of a [`TokenKind::String`] token.
pub fn unquote(token: &[u8], escaped: bool) -> Cow<'_, [u8]> {
    let (quote, inner) = (token[0], &token[1..token.len() - 1]);
    if !escaped {
        return Cow::Borrowed(inner);
    }
    let mut value = Vec::with_capacity(inner.len());
    let mut bytes = inner.iter().copied();
    while let Some(byte) = bytes.next() {
        if byte != b'\\' && byte != quote {
            value.push(byte);
            continue;
        }
        match bytes.next() {
            Some(b'0') => value.push(0),
            Some(b'b') => value.push(8),
            Some(b'n') => value.push(b'\n'),
            Some(b'r') => value.push(b'\r'),
            Some(b't') => value.push(b'\t'),
            Some(b'Z') => value.push(26),
            // These two keep their backslash, for the sake of LIKE.
            Some(wildcard @ (b'%' | b'_')) => value.extend([b'\\', wildcard]),
            other => value.extend(other),
        }
    }
    Cow::Owned(value)
}

/// The value of a [`TokenKind::Hex`] token.
pub fn unhex(token: &[u8]) -> Vec<u8> {
    let digits = token[2..].strip_suffix(b"'").unwrap_or(&token[2..]);
    let nibble = |digit: u8| char::from(digit).to_digit(16).unwrap_or(0) as u8;
    digits
        .rchunks(2)
        .rev()
        .map(|pair| pair.iter().fold(0, |byte, &digit| byte << 4 | nibble(digit)))
        .collect()
}
