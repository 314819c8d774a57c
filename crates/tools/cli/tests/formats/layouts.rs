//! Every line of `released.txt` must still be true of the sources. New types, variants at the end of an enum,
//! and fields that are marked as added only make new lines.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::{Attribute, Field, Fields, Item};
use synod_cluster::files::files_in;

const CRATES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/released.txt");

#[test]
fn every_released_layout_is_kept() {
    let (released, current) = (fs::read_to_string(RELEASED).unwrap(), layouts());
    let broken = Vec::from_iter(released.lines().filter(|line| !current.contains(*line)));
    assert!(
        broken.is_empty(),
        "a neighbouring release relies on these, and they have changed:\n\n{}\n\nSee docs/reference/formats.md. If no bytes \
         change, as in a renaming, or if they were never released, run\n\
         cargo test --release --package synod --test formats -- --ignored",
        broken.join("\n")
    );
}

#[test]
fn no_two_fields_share_a_tag() {
    // The first is that of a membership's level.
    let mut tags = BTreeSet::from(["1".to_string()]);
    for line in layouts() {
        if let Some((_, rest)) = line.split_once("Added::<") {
            assert!(tags.insert(rest.split([',', '>']).next().unwrap().into()), "its tag is taken: {line}");
        }
    }
    assert!(tags.len() > 1, "no added field was found");
}

/// An older member would write these out again without the field, and its copy would differ.
#[test]
fn a_field_that_is_added_to_replicated_data_names_a_level() {
    let (lines, mut seen) = (layouts(), BTreeSet::new());
    let mut reached = vec!["Entry", "Base", "Page", "SchemaChange"];
    while let Some(name) = reached.pop() {
        if !seen.insert(name) {
            continue;
        }
        for line in lines.iter().filter(|line| line.split(' ').nth(1) == Some(name)) {
            let marks = line.split_once("Added::<").and_then(|(_, rest)| rest.split('>').next());
            assert!(marks.is_none_or(|marks| marks.contains(',')), "it needs a level: {line}");
            reached.extend(line.split(|c: char| !c.is_alphanumeric()));
        }
    }
    assert!(seen.contains("Addresses") && seen.contains("ColumnType"), "nested types were not reached");
}

#[test]
#[ignore = "it declares today's layouts released"]
fn record_the_layouts() {
    fs::write(RELEASED, String::from_iter(layouts().into_iter().map(|line| line + "\n"))).unwrap();
}

#[test]
fn only_compatible_changes_keep_the_lines() {
    let keeps = |before, after| describe("", before).is_subset(&describe("", after));
    let before = "#[derive(Deserialize)] struct S { a: u8, b: u8 }";
    assert!(keeps(
        before,
        r#"#[derive(Deserialize)] struct S { a: u8, #[serde(with = "Added::<9>")] c: u8, b: u8 }"#
    ));
    for after in
        ["a: u8, b: u8, c: u8", "b: u8, a: u8", "a: u8, b: u16", "a: u8", "a: u8, #[serde(skip)] b: u8"]
    {
        let after = format!("#[derive(Deserialize)] struct S {{ {after} }}");
        assert!(!describe("", before).is_subset(&describe("", &after)), "{after}");
    }
    let before = "#[derive(Deserialize)] enum E { A, B(u8) }";
    assert!(keeps(before, "#[derive(Deserialize)] enum E { A, B(u8), C }"));
    assert!(!keeps(before, "#[derive(Deserialize)] enum E { A, C, B(u8) }"));
}

/// The tools define only what they print, which is JSON.
fn layouts() -> BTreeSet<String> {
    let files =
        ["common", "log", "engines"].into_iter().flat_map(|layer| files_in(&Path::new(CRATES).join(layer)));
    let mut lines = BTreeSet::new();
    for file in files.filter(|file| file.extension().is_some_and(|it| it == "rs")) {
        let path = file.strip_prefix(CRATES).unwrap().to_str().unwrap();
        let source = fs::read_to_string(&file).unwrap();
        if let Some((package, _)) = path.split_once("/src/").filter(|_| source.contains("Deserialize")) {
            lines.extend(describe(package, &source));
        }
    }
    lines
}

/// A line for each struct, each variant and each field that an older build can do without.
fn describe(package: &str, source: &str) -> BTreeSet<String> {
    let is_decoded = |attributes: &[Attribute]| {
        attributes.iter().any(|it| it.path().is_ident("derive") && text(it).contains("Deserialize"))
    };
    let mut lines = BTreeSet::new();
    let mut add = |name: String, fields: &Fields| {
        let is_optional = |field: &String| match package {
            // An older build refuses a key that it does not know, so a new one must not be written unless it is set.
            "common/config" => field.contains(":Option<") || field.contains("skip_serializing_if"),
            _ => field.contains("Added::<") || field.contains("level::in_use"),
        };
        let (optional, fixed): (Vec<_>, Vec<_>) = fields.iter().map(field).partition(is_optional);
        lines.extend(optional.iter().map(|field| format!("{package} {name} + {field}")));
        lines.insert(format!("{package} {name} ({})", fixed.join(", ")));
    };
    for item in syn::parse_file(source).unwrap().items {
        match item {
            Item::Struct(item) if is_decoded(&item.attrs) => add(item.ident.to_string(), &item.fields),
            Item::Enum(item) if is_decoded(&item.attrs) => {
                for (index, variant) in item.variants.iter().enumerate() {
                    add(format!("{} {index:02} {}", item.ident, variant.ident), &variant.fields);
                }
            }
            _ => {}
        }
    }
    lines
}

fn field(field: &Field) -> String {
    let attributes = String::from_iter(field.attrs.iter().filter(|it| it.path().is_ident("serde")).map(text));
    format!("{}{}{}{attributes}", text(&field.ident), text(field.colon_token), text(&field.ty))
}

fn text(tokens: impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}
