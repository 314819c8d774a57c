//! Keeps the library in memory when the server unloads it at shutdown, since some of its threads still run.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
}
