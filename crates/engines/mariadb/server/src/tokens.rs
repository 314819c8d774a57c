//! Splits SQL just far enough to find keywords in it.

/// The words, quoted texts and punctuation marks of `text`, without blanks and comments. What is in an executable
/// comment, such as `/*!50100 ... */`, counts whatever its version. A word after a dot is a name even if it is
/// reserved, so it keeps its dot.
pub fn tokens(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut is_in_comment = false;
    std::iter::from_fn(move || {
        while let skipped @ 1.. = filler_length(text, &mut is_in_comment) {
            text = &text[skipped..];
        }
        text.split_off(..token_length(text)?)
    })
}

/// `text` in lower case, with the same [`tokens`]. An `M` must stay where it tells SQL from a comment.
pub fn in_lower_case(text: &[u8]) -> Vec<u8> {
    let is_mark = |at: usize| text[..at].ends_with(b"/*") && text[at..].starts_with(b"M!");
    (0..text.len()).map(|at| if is_mark(at) { b'M' } else { text[at].to_ascii_lowercase() }).collect()
}

fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn token_length(text: &[u8]) -> Option<usize> {
    let word_length = |text: &[u8]| text.iter().take_while(|byte| is_in_word(byte)).count();
    Some(match text.first()? {
        b'\'' | b'"' | b'`' => quoted_length(text),
        b'.' => 1 + word_length(&text[1..]),
        _ => word_length(text).max(1),
    })
}

/// The length of the blank, the comment, or the end of an executable comment with which `text` starts, or 0.
fn filler_length(text: &[u8], is_in_comment: &mut bool) -> usize {
    let through = |end: &[u8], from: usize| {
        let found = text[from..].windows(end.len()).position(|window| window == end);
        found.map_or(text.len(), |at| from + at + end.len())
    };
    match text {
        [b'/', b'*', b'!', rest @ ..] | [b'/', b'*', b'M', b'!', rest @ ..] => {
            *is_in_comment = true;
            text.len() - rest.len() + version(rest).len()
        }
        [b'/', b'*', ..] => through(b"*/", 2),
        [b'*', b'/', ..] if *is_in_comment => {
            *is_in_comment = false;
            2
        }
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

/// Whether `text` reads the same without the marks of its executable comments, and without those that the server has skipped.
/// The server leaves these out of a view or a stored program, and puts no blank in their place.
pub fn are_comments_set_apart(mut text: &[u8]) -> bool {
    let (mut kept, mut cuts, mut is_in_comment) = (Vec::new(), Vec::new(), false);
    while let Some(token_length) = token_length(text) {
        let filler_length = filler_length(text, &mut is_in_comment);
        let (piece, rest) = text.split_at(if filler_length > 0 { filler_length } else { token_length });
        let is_cut = match piece {
            [b'/', b'*', b'!', ..] | [b'/', b'*', b'M', b'!', ..] | [b'*', b'/'] => true,
            [b'/', b'*', b' ', inside @ ..] | [b'/', b'*', b'M', b' ', inside @ ..] => {
                !version(inside).is_empty()
            }
            _ => false,
        };
        if is_cut {
            cuts.push(kept.len());
        } else {
            kept.extend_from_slice(piece);
        }
        text = rest;
    }
    cuts.dedup();
    cuts.into_iter().all(|at| {
        let (before, after) = kept.split_at(at);
        let is_edge = |byte: Option<&u8>| byte.is_none_or(|it| b" \t\r\n),;".contains(it));
        // Two dashes and a blank start a comment. Some words name a function only before a bracket.
        let makes_comment = before.ends_with(b"--");
        let makes_call = after.trim_ascii_start().starts_with(b"(")
            && before.trim_ascii_end().last().is_some_and(is_in_word);
        let is_apart = is_edge(before.last()) || before.ends_with(b"(") || is_edge(after.first());
        is_apart && !makes_comment && !makes_call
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
