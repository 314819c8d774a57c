//! The names that a database must not have.
//!
//! A database is a folder in the data directory, among the files of the server, of `mariadb-backup` and of Synod. With one
//! of their names it keeps every member from starting, or from being copied. The server writes a dot or a hyphen in a
//! database's name as a code, so a file that has one is safe. **Give any new file of Synod's there a hyphen.**

/// How the names begin. Some are numbered, and some have another form in later releases.
const STARTS: [&str; 7] =
    ["aria_log", "ib_buffer_pool", "ib_logfile", "ibdata", "ibtmp", "mariadb_backup_", "xtrabackup_"];
const WHOLE: [&str; 7] = [
    "donor_galera_info",
    "ib_lru_dump",
    "innodb_corrupted_pages",
    "maria_log_control",
    "mariadb_upgrade_info",
    "mysql_upgrade_info",
    "outvoted",
];

/// `mariadb-backup` cannot write a path of over 511 bytes. A table's file may take 255, and this leaves 142 for the copy's folder.
const LONGEST_FOLDER: usize = 112;

/// Says why no database may have this name, if none may.
pub fn objection_to_database(name: &str) -> Option<&'static str> {
    // The server writes any other character as a code of up to five bytes.
    let bytes = |c: char| if c.is_ascii_alphanumeric() || c == '_' { 1 } else { 5 };
    if name.chars().map(bytes).sum::<usize>() > LONGEST_FOLDER {
        return Some("that name has too many special characters for the paths in a backup");
    }
    is_reserved(name).then_some("a file of the server's or of a backup's has that name")
}

/// Whether a database's folder would take the place of one of those files. The server may be set to ignore case.
fn is_reserved(name: &str) -> bool {
    // The server makes a plain `i` of the dotted capital.
    let name = name.replace('İ', "i").to_lowercase();
    let is_undo_file =
        name.strip_prefix("undo").is_some_and(|rest| rest.starts_with(|c: char| c.is_ascii_digit()));
    is_undo_file || STARTS.iter().any(|it| name.starts_with(it)) || WHOLE.contains(&name.as_str())
}
