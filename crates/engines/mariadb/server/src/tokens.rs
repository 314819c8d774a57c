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
            text.len() - rest.len() + rest.iter().take_while(|byte| byte.is_ascii_digit()).count()
        }
        [b'/', b'*', ..] => through(b"*/", 2),
        [b'*', b'/', next, ..] if *next != b'*' => 2,
        [b'#', ..] | [b'-', b'-', ..=b' ', ..] => through(b"\n", 1),
        [..=b' ', ..] => 1,
        _ => 0,
    }
}

/// The length of the quoted text with which `text` starts.
fn quoted_length(text: &[u8]) -> usize {
    let mut at = 1;
    while at < text.len() && text[at] != text[0] {
        at += if text[at] == b'\\' && text[0] != b'`' { 2 } else { 1 };
    }
    text.len().min(at + 1)
}
