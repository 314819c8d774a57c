//! What a backup must not hold.

use super::{Place, scalar};
use crate::support::*;

const SECRET: &str = "correct-horse-battery";

#[tokio::test]
async fn the_password_of_the_key_file_is_in_no_backup() {
    let place = Place::folder();
    let dir = place.dir.path().to_str().unwrap();
    let script = r#"cd "$0" && echo "1;$(openssl rand -hex 32)" | openssl enc -aes-256-cbc -md sha1 -k "$1" -out keys"#;
    run("sh", &["-c", script, dir, SECRET]).await.ok();
    let options = format!(
        "[mariadbd]\nplugin_load_add = file_key_management\nfile_key_management_filename = {dir}/keys\n\
         file_key_management_filekey = {SECRET}\n"
    );
    std::fs::write(format!("{dir}/my.cnf"), options).unwrap();
    let setting = format!("mariadb.options_file={dir}/my.cnf");
    let cluster = Cluster::of(1).options(&["--engine", "mariadb"]).set(&setting).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY) ENCRYPTED = YES; INSERT t VALUES (7)").await;
    place.back_up(&cluster).await;

    // The archive is compressed, so a file's name is what can be seen of it.
    let search = async |text: &str, dir: &str| run("grep", &["-rla", text, dir]).await.stdout;
    assert_ne!(search("ibdata1", &place.name).await, "");
    assert_eq!(search("backup-my.cnf", &place.name).await, "");
    let restored = place.restore(1, &format!("--set {setting}")).await;
    assert_eq!(scalar(&restored, "SELECT id FROM t").await, "7");
    assert_eq!(search(SECRET, &restored.folder.to_string()).await, "");
}
