//! The folder that a server gets its settings from. Only the server's account and the store can enter it.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use parking_lot::Mutex;
use synod_config::{Config, TlsFiles};
use synod_net::{Certificate, Credentials, sql_certificate};
use synod_postgres_shared::{Inheritance, STORE_ROLE, probe};
use synod_types::Identity;

use super::account::pass_on;
use super::{Account, Programs};
use crate::Error;
use crate::folder::open_folder::OpenFolder;

/// The port in the name of the socket at which the store poses as a WAL sender. Nobody serves SQL on it.
const SENDER_PORT: u16 = 1;

/// The server follows includes no deeper.
const MOST_INCLUDE_DEPTH: u32 = 10;

/// What the promises rest on. These go on the command line, where neither a file nor `ALTER SYSTEM` can change them.
const PINNED: &str = "fsync=on full_page_writes=on wal_sync_method=fdatasync restart_after_crash=off data_sync_retry=off \
    zero_damaged_pages=off ignore_checksum_failure=off ignore_invalid_pages=off \
    synchronous_standby_names= hot_standby=on primary_slot_name= restore_command= recovery_min_apply_delay=0 \
    recovery_target_timeline=latest recovery_target= recovery_target_lsn= recovery_target_name= recovery_target_time= \
    recovery_target_xid= wal_retrieve_retry_interval=20ms wal_receiver_status_interval=1 wal_receiver_timeout=0 \
    wal_log_hints=on wal_receiver_create_temp_slot=off max_standby_streaming_delay=200ms max_standby_archive_delay=200ms";

/// What the operator may change.
///
/// With `wal_init_zero`, all members write and sync 16 MiB of zeros at the same position, and the log's syncs wait behind
/// that. The zeros would only quicken the WAL's syncs, for which no commit waits. See `journal/bad-seconds.md`.
const DEFAULTS: &str = "timezone = 'UTC'
log_timezone = 'UTC'
log_line_prefix = '[%p] '
default_text_search_config = 'pg_catalog.english'
wal_writer_delay = 10ms
wal_init_zero = off
";

/// What this process has last accepted of each file. The server is started anew at each change of role, and must not end up with
/// less than it had.
struct Accepted<T>(Mutex<BTreeMap<PathBuf, T>>);

static OPTIONS: Accepted<Vec<u8>> = Accepted(Mutex::new(BTreeMap::new()));
static CERTIFICATES: Accepted<Certificate> = Accepted(Mutex::new(BTreeMap::new()));

impl<T: Clone> Accepted<T> {
    /// What `file` has `now`, unless that is refused and it had something else before.
    fn or_last(&self, file: &Path, now: Result<T, Error>) -> Result<T, Error> {
        let mut accepted = self.0.lock();
        match now {
            Ok(now) => drop(accepted.insert(file.into(), now)),
            Err(error) if accepted.contains_key(file) => {
                tracing::warn!("PostgreSQL keeps what it had of {}: {error}", file.display());
            }
            Err(error) => return Err(error),
        }
        Ok(accepted[file].clone())
    }
}

pub struct RunFolder {
    folder: OpenFolder,
    account: Account,
}

impl RunFolder {
    /// Makes the folder anew, with only the library in it.
    pub fn create(path: &Path, programs: &Programs) -> io::Result<Self> {
        let folder = OpenFolder::create(path, programs.account)?;
        let name = format!("{}.so", Inheritance::LIBRARY);
        symlink(Inheritance::path_of(programs.library.as_raw_fd()), folder.join(&name))?;
        Ok(Self { folder, account: programs.account })
    }

    pub fn folder(&self) -> &OpenFolder {
        &self.folder
    }

    /// Makes a socket that the server can connect to.
    pub fn listen(&self, name: &str) -> io::Result<UnixListener> {
        let listener = UnixListener::bind(self.folder.join(name))?;
        self.account.give(&self.folder.join(name))?;
        Ok(listener)
    }

    /// Makes the socket from which the standby gets its WAL.
    pub fn listen_as_sender(&self) -> io::Result<UnixListener> {
        self.listen(&format!(".s.PGSQL.{SENDER_PORT}"))
    }

    /// Writes the files that the server reads at its start, and again on SIGHUP.
    pub fn write_settings(&self, config: &Config) -> Result<(), Error> {
        let (store, mut settings) = (&config.store, DEFAULTS.to_owned());
        let milliseconds = |limit: std::time::Duration| limit.as_millis().min(i32::MAX as u128);
        settings += &format!(
            "shared_buffers = {}kB\nmax_connections = {}\n",
            store.memory >> 10,
            store.max_connections
        );
        settings += &format!("statement_timeout = {}\n", milliseconds(store.statement_timeout));
        settings += &format!(
            "idle_in_transaction_session_timeout = {}\n",
            milliseconds(store.idle_transaction_timeout)
        );
        if let Some(tls) = &config.tls {
            // A restore, or a store that has waited for its rows, has no earlier one.
            let Certificate { certificate, key } = CERTIFICATES
                .or_last(&tls.key, checked_certificate(config, tls))
                .or_else(|_| certificate_for_sql(tls))?;
            settings +=
                &format!("ssl = on\nssl_cert_file = '{}'\n", self.put("cert.pem", certificate.into())?);
            settings += &format!("ssl_key_file = '{}'\n", self.put("key.pem", key.into())?);
        }
        settings += &self.include_options(config)?;
        let remote = if store.require_tls { "hostssl" } else { "host" };
        // The method `md5` uses SCRAM too, unless an adopted role has only the older kind of password.
        let logins = ["all", "replication"]
            .map(|it| format!("local {it} {STORE_ROLE} trust\n{remote} {it} all all md5\n"));
        self.folder.write("postgresql.conf", settings, self.account)?;
        self.folder.write(
            "pg_hba.conf",
            format!("host all \"{}\" all trust\n{}", probe::USER, logins.concat()),
            self.account,
        )?;
        Ok(self.folder.write("pg_ident.conf", "", self.account)?)
    }

    /// The line that has the server read the operator's options, if there are any.
    pub fn include_options(&self, config: &Config) -> Result<String, Error> {
        let Some(file) = &config.postgres.options_file else { return Ok(String::new()) };
        let options = OPTIONS.or_last(file, checked_options(file))?;
        Ok(format!("include '{}'\n", self.put("options.conf", options)?))
    }

    /// The server's account may be unable to read the operator's own file.
    fn put(&self, name: &str, content: Vec<u8>) -> Result<String, Error> {
        self.folder.write(name, content, self.account)?;
        Ok(self.folder.join(name).display().to_string())
    }

    /// Has a `postgres` command use the directory `data`, and find the library.
    pub fn point_at(&self, command: &mut Command, programs: &Programs, data: &OpenFolder) {
        pass_on(command, [self.folder.descriptor(), data.descriptor(), programs.library.as_raw_fd()]);
        command
            .arg(format!("--dynamic_library_path={}:$libdir", self.folder.path().display()))
            .arg(format!("--data_directory={}", data.path().display()))
            .arg("-D")
            .arg(data.path());
    }

    /// Has it use the settings of a member too.
    pub fn configure(&self, command: &mut Command, config: &Config) {
        let (folder, sql) = (self.folder.path().display().to_string(), config.store.sql);
        command.args(PINNED.split_whitespace().map(|setting| format!("--{setting}"))).args([
            format!("--config_file={folder}/postgresql.conf"),
            format!("--hba_file={folder}/pg_hba.conf"),
            format!("--ident_file={folder}/pg_ident.conf"),
            format!("--unix_socket_directories={folder}"),
            format!("--listen_addresses={}", sql.ip()),
            format!("--port={}", sql.port()),
            format!(
                "--primary_conninfo=host={folder} port={SENDER_PORT} user={STORE_ROLE} gssencmode=disable"
            ),
        ]);
    }
}

fn checked_options(file: &Path) -> Result<Vec<u8>, Error> {
    let options = read(file)?;
    if let Some(line) = String::from_utf8_lossy(&options).lines().find(|it| is_relative_include(it)) {
        return Err(Error::Refused(format!(
            "the server reads a copy of {}, so `{}` needs an absolute path",
            file.display(),
            line.trim()
        )));
    }
    refuse_login_rules(file, &options, MOST_INCLUDE_DEPTH)?;
    Ok(options)
}

/// The server would ignore the operator's own rules, and admit whom they reject. It names an unreadable include itself.
fn refuse_login_rules(file: &Path, options: &[u8], depth: u32) -> Result<(), Error> {
    for line in String::from_utf8_lossy(options).lines() {
        let (name, value) = setting_in(line);
        let path = file.with_file_name(value);
        let included = match name.as_str() {
            "hba_file" | "ident_file" => {
                return Err(Error::Refused(format!(
                    "{} sets `{name}`, but Synod makes the rules for logins, and lets in every role that gives its password. \
                     Remove that line, and bar roles with NOLOGIN, REVOKE CONNECT or a firewall",
                    file.display()
                )));
            }
            _ if depth == 0 => continue,
            "include" | "include_if_exists" => vec![path],
            "include_dir" => {
                let entries = fs::read_dir(path).into_iter().flatten().flatten();
                let visible = entries.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b"."));
                visible
                    .map(|it| it.path())
                    .filter(|it| it.extension().is_some_and(|it| it == "conf"))
                    .collect()
            }
            _ => continue,
        };
        for file in included {
            refuse_login_rules(&file, &fs::read(&file).unwrap_or_default(), depth - 1)?;
        }
    }
    Ok(())
}

/// Fails for the files that the store refuses for itself.
fn checked_certificate(config: &Config, tls: &TlsFiles) -> Result<Certificate, Error> {
    let [authority, certificate, key] = tls.paths();
    Credentials::from_files(config.cluster, Identity::Member(config.member), authority, certificate, key)
        .map_err(|error| Error::Refused(error.to_string()))?;
    certificate_for_sql(tls)
}

/// Only the authority can issue one that clients accept. Until it has, they are served with the member's own.
fn certificate_for_sql(tls: &TlsFiles) -> Result<Certificate, Error> {
    let text = |file| read(file).map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    let key = text(&tls.key)?;
    if let Some(certificate) = sql_certificate::from_pem(&key) {
        return Ok(certificate);
    }
    tracing::warn!(
        "{} has no certificate for SQL, so PostgreSQL's superusers can read this member's key: run `synod cert renew`, \
         and then `synod cert revoke`",
        tls.key.display()
    );
    Ok(Certificate { certificate: text(&tls.cert)?, key })
}

/// The name that a line of options sets, in lower case, and its value.
fn setting_in(line: &str) -> (String, &str) {
    const GAPS: [char; 3] = [' ', '\t', '='];
    let (name, rest) =
        line.trim_start().split_at(line.trim_start().find([' ', '\t', '=', '\'']).unwrap_or(0));
    let rest = rest.trim_start_matches(GAPS);
    let value = rest.strip_prefix('\'').map_or(rest.split(GAPS).next(), |quoted| quoted.split('\'').next());
    (name.to_ascii_lowercase(), value.unwrap_or_default())
}

fn is_relative_include(line: &str) -> bool {
    let (name, path) = setting_in(line);
    ["include", "include_if_exists", "include_dir"].contains(&name.as_str())
        && !path.is_empty()
        && !path.starts_with('/')
}

fn read(file: &Path) -> Result<Vec<u8>, Error> {
    fs::read(file).map_err(|error| Error::Refused(format!("cannot read {}: {error}", file.display())))
}
