//! Reads the crate's sources, and keeps `sys` at the bottom and the circles of imports small.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const LARGEST_CIRCLE: usize = 5;

/// The code of each module, by its path from the crate's root, without its comments and its tests.
type Sources = BTreeMap<String, String>;
type Imports<'a> = BTreeMap<&'a str, BTreeSet<&'a str>>;

fn sources() -> Sources {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (mut sources, mut paths) = (Sources::new(), vec![root.clone()]);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|it| it.unwrap().path()));
            continue;
        }
        let name = path.strip_prefix(&root).unwrap().with_extension("").to_str().unwrap().replace('/', "::");
        let text = std::fs::read_to_string(&path).unwrap();
        let code =
            text.lines().take_while(|it| *it != "#[cfg(test)]").filter(|it| !it.trim().starts_with("//"));
        sources.insert(name.trim_end_matches("::mod").into(), Vec::from_iter(code).join("\n"));
    }
    sources
}

/// Each path in the code. `a::{b, c}` gives two, since no list here has another within it.
fn paths_in(code: &str) -> Vec<String> {
    let is_outside = |it: char| !it.is_alphanumeric() && !"_:".contains(it);
    let mut paths = Vec::from_iter(code.split(is_outside).filter(|it| it.contains("::")).map(String::from));
    for (at, _) in code.match_indices("::{") {
        let start = code[..at].rsplit(is_outside).next().unwrap();
        let list = code[at + 3..].split('}').next().unwrap();
        paths.extend(list.split(',').map(|name| format!("{start}::{}", name.trim())));
    }
    paths
}

/// The methods that the code adds to `Thread`. Any module can call those without naming their file.
fn methods_of_thread(code: &str) -> Vec<&str> {
    let blocks = code.split("\nimpl Thread {").skip(1).map(|it| it.split("\n}").next().unwrap());
    let heads = blocks.flat_map(str::lines).filter(|it| it.starts_with("    pub"));
    heads.filter_map(|it| it.split_once("fn ")?.1.split(['(', '<']).next()).collect()
}

/// The modules that each one uses: by a path, by a name that the root exports, or by a method of `Thread`.
fn imports(sources: &Sources) -> Imports<'_> {
    let module_of = |path: &str| {
        let within = sources.keys().filter(|module| format!("{path}::").starts_with(&format!("{module}::")));
        within.max_by_key(|module| module.len()).map(String::as_str)
    };
    let exports = paths_in(&sources["lib"]);
    let mut imports = Imports::new();
    for (name, code) in sources {
        let used = imports.entry(name).or_default();
        for path in paths_in(code) {
            let parent = name.rsplit_once("::").map_or("crate", |it| it.0);
            let path = path.replace("super::", &format!("{parent}::"));
            used.extend(match path.strip_prefix("crate::") {
                Some(path) => module_of(path).or_else(|| {
                    let item = path.split("::").next().filter(|it| !it.is_empty())?;
                    let export = exports.iter().find(|it| it.ends_with(&format!("::{item}")));
                    export.map_or(Some("lib"), |it| module_of(it))
                }),
                None => module_of(&path),
            });
        }
        let calls = |method: &&str| code.contains("Thread") && code.contains(&format!(".{method}("));
        let homes = sources.iter().filter(|(_, other)| methods_of_thread(other).iter().any(calls));
        used.extend(homes.map(|(home, _)| home.as_str()));
    }
    imports
}

/// The largest set of modules of which each leads to all the others.
fn largest_circle<'a>(imports: &Imports<'a>) -> Vec<&'a str> {
    let reached_from = |start: &'a str| {
        let (mut reached, mut ahead) = (BTreeSet::from([start]), vec![start]);
        while let Some(module) = ahead.pop() {
            ahead.extend(imports[module].iter().filter(|it| reached.insert(it)));
        }
        reached
    };
    let reached = Imports::from_iter(imports.keys().map(|&it| (it, reached_from(it))));
    let circle_of =
        |module| Vec::from_iter(reached[module].iter().copied().filter(|it| reached[it].contains(module)));
    imports.keys().map(circle_of).max_by_key(Vec::len).unwrap()
}

fn is_in_sys(module: &str) -> bool {
    module.split("::").next() == Some("sys")
}

#[test]
fn no_circle_of_imports_has_more_than_five_files() {
    let sources = sources();
    let circle = largest_circle(&imports(&sources));
    assert!(circle.len() <= LARGEST_CIRCLE, "these {} files import each other: {circle:?}", circle.len());
}

#[test]
fn a_circle_is_seen_however_its_files_name_each_other() {
    let files = [
        ("lib", "pub use a::two::{Other, Two};"),
        ("a", "use crate::a::one;"),
        ("a::one", "use crate::{Two, Other};"),
        ("a::two", "use crate::b::{\n    self,\n};"),
        ("b", "fn f(thread: &Thread) { thread.three() }"),
        ("a::three", "use super::X;\nimpl Thread {\n    pub fn three(&self) {}\n}"),
    ];
    let sources = Sources::from(files.map(|(name, code)| (name.into(), code.into())));
    assert_eq!(largest_circle(&imports(&sources)), ["a", "a::one", "a::three", "a::two", "b"]);
}

#[test]
fn sys_imports_nothing_above_it() {
    let sources = sources();
    let imports = imports(&sources);
    assert!(imports["sys::hook"].contains("sys::vtable"), "no import was looked at");
    for (module, used) in imports.iter().filter(|(module, _)| is_in_sys(module)) {
        assert!(used.iter().all(|it| is_in_sys(it)), "{module} imports {used:?}");
    }
}

#[test]
fn only_sys_has_mangled_names_and_unlocks_method_tables() {
    for mark in ["\"_Z", "mprotect"] {
        let homes =
            Vec::from_iter(sources().into_iter().filter(|(_, code)| code.contains(mark)).map(|it| it.0));
        assert!(!homes.is_empty() && homes.iter().all(|it| is_in_sys(it)), "`{mark}` is in {homes:?}");
    }
}
