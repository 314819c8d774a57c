//! "Adopting a MariaDB database", up to where it goes on with "Deploying".

use super::document::Section;
use crate::support::*;

#[tokio::test]
async fn a_database_is_checked_backed_up_and_laid_out_for_three_machines() {
    let server =
        OrdinaryServer::start("CREATE DATABASE ledger; CREATE TABLE ledger.t (id INT PRIMARY KEY)").await;
    let (home, address) = (Home::new(1), server.options().address);
    let [check, adopt] = Section::named("Adopting a MariaDB database").blocks();
    // On the old server's own machine, its option file would say this.
    let login =
        format!("mariadb-backup --no-defaults --user=root --host={}", address.replace(':', " --port="));
    for command in check.iter().chain(&adopt) {
        let command = command.replace("old.example:3306", &address).replace("mariadb-backup", &login);
        let script = format!(r#"cd "$0" && synod() {{ {BINARY} "$@"; }} && {command}"#);
        run("sh", &["-c", &script, home.path().to_str().unwrap()]).await.ok();
    }
    for member in 1..=3 {
        assert!(home.path().join(format!("ledger/m{member}/store/engine/ledger/t.ibd")).exists());
    }
}
