//! Strings, in the character set of their column.

use serde_json::{Value as Json, json};

/// The collation of bytes that are not text.
pub(super) const BINARY: usize = 63;

/// MariaDB's `latin1` is Windows-1252, which differs from Unicode only in the 32 codes from 0x80 on.
const LATIN1_FROM_0X80: &str = "€\u{81}‚ƒ„…†‡ˆ‰Š‹Œ\u{8d}Ž\u{8f}\u{90}‘’“”•–—˜™š›œ\u{9d}žŸ";

/// A string if the bytes are text in UTF-8 or Latin-1, and otherwise an object with their `hex` digits. That also names
/// the `collation` if they are text in some other character set.
pub(super) fn decode(bytes: &[u8], collation: usize) -> Json {
    let hex = || bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    if is_latin1(collation) {
        let special = |byte: u8| LATIN1_FROM_0X80.chars().nth(byte.checked_sub(0x80)?.into());
        bytes.iter().map(|&byte| special(byte).unwrap_or(byte.into())).collect::<String>().into()
    } else if collation == BINARY {
        json!({ "hex": hex() })
    } else if is_utf8(collation) {
        str::from_utf8(bytes).map_or_else(|_| json!({ "hex": hex() }), Json::from)
    } else {
        json!({ "hex": hex(), "collation": collation })
    }
}

/// The same for a statement that a client has sent in that collation. Each but `swe7` reads ASCII alike.
pub(crate) fn decode_statement(bytes: &[u8], collation: Option<u32>) -> Json {
    const UTF8: usize = 45;
    match collation.map_or(UTF8, |it| it as usize) {
        swedish @ (10 | 82 | 1034 | 1106) => decode(bytes, swedish),
        collation if collation == BINARY || bytes.is_ascii() => decode(bytes, UTF8),
        collation => decode(bytes, collation),
    }
}

fn is_latin1(collation: usize) -> bool {
    matches!(collation, 5 | 8 | 15 | 31 | 47..=49 | 94 | 1032 | 1071)
}

/// Whether it is a collation of `ascii`, `utf8mb3` or `utf8mb4`, in the three lines in that order.
fn is_utf8(collation: usize) -> bool {
    matches!(collation, 11 | 65 | 1035 | 1089)
        || matches!(collation, 33 | 83 | 192..=215 | 223 | 576..=578 | 1057 | 1107 | 1216 | 1238 | 2048..=2303)
        || matches!(collation, 45 | 46 | 224..=247 | 608..=610 | 1069 | 1070 | 1248 | 1270 | 2304..=2559)
}
