//! Compiles the library that is preloaded into the processes under test.

use std::process::Command;

fn main() {
    let source = "src/shim.c";
    println!("cargo::rerun-if-changed={source}");
    let library = format!("{}/shim.so", std::env::var("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = Command::new("cc")
        .args(["-shared", "-fPIC", "-O2", "-Wall", source, "-o", &library, "-ldl"])
        .status();
    assert!(status.is_ok_and(|status| status.success()), "cc could not compile {source}");
}
