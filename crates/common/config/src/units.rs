//! Sizes, durations and cluster IDs as people write them.

/// 1,024 bytes.
pub const KIB: u64 = 1 << 10;
/// 1,024 KiB.
pub const MIB: u64 = 1 << 20;
/// 1,024 MiB.
pub const GIB: u64 = 1 << 30;

const UNITS: [(&str, u64); 9] = [
    ("TiB", 1 << 40),
    ("GiB", GIB),
    ("MiB", MIB),
    ("KiB", KIB),
    ("B", 1),
    ("TB", 1_000_000_000_000),
    ("GB", 1_000_000_000),
    ("MB", 1_000_000),
    ("KB", 1_000),
];

/// Reads a size such as `64MiB` or `2 GB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit()).unwrap_or(text.len()));
    let factor = UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit.trim())).map(|unit| unit.1);
    factor
        .and_then(|factor| number.parse::<u64>().ok()?.checked_mul(factor))
        .ok_or_else(|| "not a size: write a whole number and a unit, such as \"64MiB\"".into())
}

/// Writes a size exactly, in the largest binary unit that divides it.
pub fn format_size(bytes: u64) -> String {
    let fits = |(_, factor): &(&str, u64)| bytes >= *factor && bytes.is_multiple_of(*factor);
    let (name, factor) = UNITS.into_iter().find(fits).unwrap_or(("B", 1));
    format!("{}{name}", bytes / factor)
}

/// Reads a duration such as `250ms` or `24h`.
pub fn parse_duration(text: &str) -> Result<std::time::Duration, String> {
    humantime::parse_duration(text)
        .map_err(|_| "not a duration: write a number and a unit, such as \"250ms\"".into())
}

/// Defines a module for `#[serde(with = ...)]` that keeps a value as a string.
macro_rules! as_text {
    ($name:ident, $type:ty, $parse:expr, $format:expr) => {
        pub(crate) mod $name {
            use serde::{Deserialize, Deserializer, Serializer, de::Error};

            pub fn serialize<S: Serializer>(value: &$type, to: S) -> Result<S::Ok, S::Error> {
                to.collect_str(&$format(*value))
            }

            pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<$type, D::Error> {
                // A bare number reaches the parser too, whose refusal shows what to write instead.
                let text = match toml::Value::deserialize(from)? {
                    toml::Value::String(text) => text,
                    other => other.to_string(),
                };
                $parse(&text).map_err(D::Error::custom)
            }
        }
    };
}

fn parse_cluster(text: &str) -> Result<synod_types::ClusterId, String> {
    u64::from_str_radix(text, 16)
        .map(synod_types::ClusterId)
        .map_err(|_| "not a cluster ID: copy the 16 hex digits from another member's file".into())
}

as_text!(size, u64, super::parse_size, super::format_size);
as_text!(duration, std::time::Duration, super::parse_duration, humantime::format_duration);
as_text!(cluster, synod_types::ClusterId, super::parse_cluster, std::convert::identity);
