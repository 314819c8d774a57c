//! Splits SQL just far enough to find keywords in it.

/// The words, quoted texts and punctuation marks of `text`, without blanks and comments. What is in an executable
/// comment, such as `/*!50100 ... */`, counts whatever its version. A word after a dot is a name even if it is
/// reserved, so it keeps its dot.
pub fn tokens(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        while let skipped @ 1.. = filler_length(text) {
            text = &text[skipped..];
        }
        let is_in_word = |byte: &&u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..);
        let length = match text.first()? {
            b'\'' | b'"' | b'`' => quoted_length(text),
            b'.' => 1 + text[1..].iter().take_while(is_in_word).count(),
            _ => text.iter().take_while(is_in_word).count().max(1),
        };
        text.split_off(..length)
    })
}

/// The length of the blank, the comment, or the end of an executable comment with which `text` starts, or 0.
fn filler_length(text: &[u8]) -> usize {
    let through = |end: &[u8], from: usize| {
        let found = text[from..].windows(end.len()).position(|window| window == end);
        found.map_or(text.len(), |at| from + at + end.len())
    };
    match text {
        [b'/', b'*', b'!', rest @ ..] | [b'/', b'*', b'M', b'!', rest @ ..] => {
            text.len() - rest.len() + version(rest).len()
        }
        [b'/', b'*', ..] => through(b"*/", 2),
        [b'*', b'/', next, ..] if *next != b'*' => 2,
        [b'#', ..] | [b'-', b'-', ..=b' ', ..] => through(b"\n", 1),
        [..=b' ', ..] => 1,
        _ => 0,
    }
}

/// The version with which the inside of an executable comment starts. It has five or six digits, and any others are SQL.
fn version(inside: &[u8]) -> &[u8] {
    let digits = inside.iter().take(6).take_while(|byte| byte.is_ascii_digit()).count();
    &inside[..if digits < 5 { 0 } else { digits }]
}

/// Whether every session of every release of MariaDB 10.11 runs each executable comment in `text`. Quotes hide none, so
/// that this does not rest on where they end.
///
/// The server blanks the `!` of a comment that it has skipped. So this is false of a statement that it has parsed only if
/// it has run something that another server might skip.
pub fn are_comments_run_everywhere(text: &[u8]) -> bool {
    (0..text.len()).all(|at| {
        let (inside, first_unknown) = match &text[at..] {
            // The server skips the later versions of MySQL, but for 99997, which it runs unless it is an applier.
            [b'/', b'*', b'!', inside @ ..] => (inside, 50_700),
            [b'/', b'*', b'M', b'!', inside @ ..] => (inside, 99_997),
            _ => return true,
        };
        let version = version(inside).iter().fold(0, |sum, digit| 10 * sum + u32::from(digit - b'0'));
        version < first_unknown || (100_000..=101_100).contains(&version)
    })
}

/// The length of the quoted text with which `text` starts.
fn quoted_length(text: &[u8]) -> usize {
    let mut at = 1;
    while at < text.len() && text[at] != text[0] {
        at += if text[at] == b'\\' && text[0] != b'`' { 2 } else { 1 };
    }
    text.len().min(at + 1)
}
