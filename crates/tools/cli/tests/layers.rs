//! Imports go one way: the log knows no engine, and neither does the engine runtime.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// A crate may depend on those in its own folder, and in the folders before it. Its tests may also use `testing`.
const LAYERS: [&str; 6] = ["common", "log", "engines/runtime", "engines", "tools", "testing"];
/// These check the system from outside. They link none of it, so that they cannot share its mistakes.
const BLACK_BOXES: [&str; 2] = ["synod-cluster", "synod-faults"];

#[test]
fn no_crate_imports_one_from_a_later_layer() {
    let output = Command::new(env!("CARGO")).args(["metadata", "--no-deps", "--format-version=1"]).output();
    let workspace: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    let crates = Path::new(workspace["workspace_root"].as_str().unwrap()).join("crates");
    let layer_of = |path: &Value| {
        let path = Path::new(path.as_str()?).strip_prefix(&crates).ok()?;
        Some(LAYERS.iter().position(|layer| path.starts_with(layer)).expect("every crate is in a layer"))
    };
    let mut imports = 0;
    for package in workspace["packages"].as_array().unwrap() {
        for dependency in package["dependencies"].as_array().unwrap() {
            if let (Some(own), Some(other)) =
                (layer_of(&package["manifest_path"]), layer_of(&dependency["path"]))
            {
                let is_for_tests = dependency["kind"] == "dev" && LAYERS[other] == "testing";
                let import = format!("{} imports {}", package["name"], dependency["name"]);
                assert!(other <= own || is_for_tests, "{import}");
                let is_black_box = BLACK_BOXES.iter().any(|name| package["name"] == *name);
                assert!(!is_black_box || dependency["name"] == "synod-cluster", "{import}");
                imports += 1;
            }
        }
    }
    assert!(imports > 0, "no import was looked at");
}
