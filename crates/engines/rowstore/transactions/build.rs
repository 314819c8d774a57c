//! Compiles the few lines of C++ that reach the parts of RocksDB which its C interface leaves out.

const SOURCES: [&str; 2] = ["src/engine/check.cc", "src/engine/cold/files.cc"];

fn main() {
    let rocksdb = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys names its folder");
    let mut build = cc::Build::new();
    // As a system folder, so that its headers cause no warnings. NDEBUG must be as RocksDB itself was built.
    build.cpp(true).std("c++20").flag(format!("-isystem{rocksdb}/rocksdb/include")).define("NDEBUG", "1");
    build.files(SOURCES).compile("synod_rocksdb");
    SOURCES.iter().for_each(|source| println!("cargo:rerun-if-changed={source}"));
}
