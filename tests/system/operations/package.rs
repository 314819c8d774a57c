//! The Debian package: it is built, unpacked, and run from its own files alone.

use std::fs;
use std::path::Path;

use crate::support::*;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/package");

async fn shell(script: &str) -> String {
    run("bash", &["-e", "-o", "pipefail", "-c", script]).await.ok()
}

#[tokio::test]
async fn a_cluster_on_each_engine_starts_from_the_packages_files() {
    let home = Home::new(1);
    let libraries = Path::new(BINARY).with_file_name("deps/libsynod_{wsrep,postgres_library}.so");
    // Compressing would take most of the test's time.
    let build = format!("DPKG_DEB_COMPRESSOR_TYPE=none {SCRIPT} {BINARY} {} {home}", libraries.display());
    let package = shell(&build).await;
    let (package, root) = (package.trim(), format!("{home}/root"));
    shell(&format!("dpkg-deb --extract {package} {root}")).await;
    let binary = format!("{root}/usr/bin/synod");

    assert!(shell(&format!("dpkg-deb --field {package} Depends")).await.contains("libc6 (>="));
    assert_eq!(shell(&format!("find {root} ! -perm -o=r")).await, "", "only root could read these");
    for role in ["log", "store", "router"] {
        let unit = fs::read_to_string(format!("{root}/lib/systemd/system/synod-{role}@.service")).unwrap();
        let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        run("sh", &["-c", &format!("{root}{command}")]).await.fails(1, "cannot be read");
    }
    assert!(shell(&format!("zcat {root}/usr/share/man/man1/synod-fleet-up.1.gz")).await.contains("clusters"));
    let complete = "COMP_WORDS=(synod swi); COMP_CWORD=1; _synod synod swi synod; echo ${COMPREPLY[*]}";
    assert_eq!(
        shell(&format!(". {root}/usr/share/bash-completion/completions/synod; {complete}")).await,
        "switchover\n"
    );

    for (engine, client, options, own) in [
        ("rowstore", "mysql ", "-N -e", "usr/bin/synod"),
        ("mariadb", "mysql ", "-N -e", "usr/lib/synod/libsynod_wsrep.so"),
        ("postgres", "psql ", "-XAtq -c", "usr/bin/synod"),
    ] {
        let dir = format!("{home}/{engine}");
        let said = shell(&format!("{binary} up --dir {dir} --port {} --engine {engine}", home.port())).await;
        let client = said.lines().find(|line| line.contains(client)).unwrap();
        let sql = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (42); SELECT id FROM t";
        assert_eq!(shell(&format!("{client} {options} '{sql}'")).await, "42\n");
        shell(&format!("{binary} verify --dir {dir}")).await;

        let mapped = shell(&format!("cat /proc/$(cat {dir}/m1/store.pid)/maps")).await;
        assert!(mapped.contains(&format!("{root}/{own}")), "the {engine} store does not run {own}");
        shell(&format!("{binary} down --dir {dir}")).await;
    }
}
