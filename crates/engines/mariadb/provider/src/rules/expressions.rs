//! Tells whether an expression has the same value on every member, by a list of what it may be made of.

use synod_mariadb_server::tokens;

/// Operators, constants and types. A session's variables may bear on these, but those are the same everywhere.
const WORDS: &str = "and as b between binary case char charset collate date datetime decimal div double else end \
    false in interval is like mod not null or signed then time timestamp true unsigned using when x xor";

/// The units of an `INTERVAL`.
pub const UNITS: &str = "day hour minute month quarter second week year day_hour day_minute day_second hour_minute \
    hour_second minute_second year_month";

/// Functions of their arguments, and of the statement's time, which is logged with it.
const FUNCTIONS: &str = "abs cast ceiling char_length coalesce concat concat_ws convert curdate current_date \
    current_time current_timestamp curtime date_add date_format date_sub floor greatest hex if ifnull json_array \
    json_object lcase least left localtime localtimestamp lower lpad md5 now nullif octet_length repeat replace right \
    round rpad sha sha2 substr trim ucase unhex unix_timestamp upper utc_date utc_time utc_timestamp";

/// Whether a column's expression is, as the server prints it: with every column's name in backquotes.
pub fn is_repeatable(printed: &[u8]) -> bool {
    are_repeatable(&Vec::from_iter(tokens(printed)))
}

/// The same for an expression's tokens.
pub fn are_repeatable(tokens: &[&[u8]]) -> bool {
    tokens.iter().enumerate().all(|(at, token)| {
        let is_called = tokens.get(at + 1).is_some_and(|next| *next == b"(");
        let is_character_set = at > 0 && is_listed("charset collate using", tokens[at - 1]);
        match token[0] {
            b'@' | b'?' | b':' => false,
            // A function's name may be quoted too.
            b'`' | b'"' => !is_called,
            // A number, or the character set of the text that follows.
            b'0'..=b'9' | b'_' => !is_called,
            b'.' => token[1..].first().is_none_or(u8::is_ascii_digit),
            first if first.is_ascii_punctuation() && first != b'$' => true,
            _ => is_character_set || [WORDS, UNITS, FUNCTIONS].iter().any(|list| is_listed(list, token)),
        }
    })
}

/// Whether `word` is one of the words of `list`, in any case.
pub fn is_listed(list: &str, word: &[u8]) -> bool {
    list.split_whitespace().any(|listed| listed.as_bytes().eq_ignore_ascii_case(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_listed_is_repeatable() {
        for printed in ["current_timestamp(6)", "_utf8mb4'uuid()'", "`user` + 1.5e3", "json_object('a',-1)"] {
            assert!(is_repeatable(printed.as_bytes()), "{printed}");
        }
        for printed in ["uuid()", "rand() < 0.01", "@@port", "nextval(`d`.`s`)", "default(`u`)", "`uuid`()"] {
            assert!(!is_repeatable(printed.as_bytes()), "{printed}");
        }
    }
}
