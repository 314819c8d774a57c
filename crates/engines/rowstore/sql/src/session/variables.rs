//! System variables: the few that steer a session, and those that drivers read or set as they connect.
//!
//! A setting that would change what a statement means is refused unless it asks for what the store
//! does anyway.

use std::collections::BTreeMap;
use std::time::Duration;

use synod_types::Position;

use crate::error::{Error, Result, quote};
use crate::{MAX_PACKET_BYTES, SERVER_VERSION, Value, plan};

const DEFAULT_WAIT: Duration = Duration::from_secs(5);

/// The longest wait that a session can set. It is short enough to add to any instant without overflow.
const MAX_WAIT: Duration = Duration::from_secs(365 * 24 * 3600);

/// The longest value that is kept for a variable, which bounds what a session can make the server remember.
const MAX_KEPT_BYTES: usize = 1024;

const SQL_MODE: &str = "ONLY_FULL_GROUP_BY,STRICT_ALL_TABLES,STRICT_TRANS_TABLES,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION";

/// The SQL modes that have no effect here, because they concern features that the store does not have.
const IDLE_MODES: &str = "TRADITIONAL,NO_ZERO_DATE,NO_ZERO_IN_DATE,NO_AUTO_CREATE_USER,NO_AUTO_VALUE_ON_ZERO,\
                          IGNORE_SPACE,PIPES_AS_CONCAT";

/// Character sets whose text is UTF-8 as it stands; nothing is ever converted.
const CHARSETS: [&str; 5] = ["utf8mb4", "utf8mb3", "utf8", "ascii", "binary"];

/// The first words of most of MariaDB's variables. One of those that the store lacks is unsupported, and not unknown.
const FAMILIES: &str = "binlog default div group innodb lc lock max optimizer sql wsrep";

#[derive(Clone, Copy)]
enum VariableKind {
    Switch(fn(&Variables) -> bool, fn(&mut Variables, bool)),
    Count(fn(&Variables) -> u64, fn(&mut Variables, u64)),
    SynodRead,
    /// `@@read_only`, which follows the role.
    OnReplica,
    /// Cannot be set.
    Fixed(Initial),
    /// A variable whose value is fixed, but which may be set to anything that the function accepts as meaning
    /// the same.
    Agreed(&'static str, fn(&str) -> bool),
    /// A variable that is remembered and shown, but has no effect on the store.
    Kept(Initial),
}

#[derive(Clone, Copy)]
enum Initial {
    Number(i64),
    Text(&'static str),
}

use Initial::{Number, Text};
use VariableKind::{Agreed, Count, Fixed, Kept, OnReplica, Switch, SynodRead};

const CHARSET: VariableKind = Agreed("utf8mb4", is_charset);
const COLLATION: VariableKind = Agreed("utf8mb4_bin", is_collation);
const ISOLATION: VariableKind = Agreed("REPEATABLE-READ", |level| level == "repeatable-read");
const ACCESS: VariableKind = Switch(|it| it.read_only, Variables::set_read_only);
const NEVER: VariableKind = Kept(Number(MAX_WAIT.as_secs() as i64));

/// In order of name.
const VARIABLES: &[(&str, VariableKind)] = &[
    ("auto_increment_increment", Kept(Number(1))),
    ("auto_increment_offset", Kept(Number(1))),
    ("autocommit", Switch(|it| it.autocommit, |it, on| it.autocommit = on)),
    ("character_set_client", CHARSET),
    ("character_set_connection", CHARSET),
    ("character_set_database", CHARSET),
    ("character_set_results", Agreed("utf8mb4", |name| name.is_empty() || is_charset(name))),
    ("character_set_server", CHARSET),
    ("collation_connection", COLLATION),
    ("collation_database", COLLATION),
    ("collation_server", COLLATION),
    ("default_storage_engine", Agreed("InnoDB", |engine| engine == "innodb")),
    ("foreign_key_checks", Kept(Number(1))),
    (
        "idle_transaction_timeout",
        Count(|it| it.idle_in_transaction.as_secs(), |it, s| it.idle_in_transaction = Duration::from_secs(s)),
    ),
    ("init_connect", Fixed(Text(""))),
    (
        "innodb_lock_wait_timeout",
        Count(
            |it| it.lock_wait().as_secs(),
            |it, s| it.lock_wait = Some(Duration::from_secs(s).min(MAX_WAIT)),
        ),
    ),
    ("innodb_read_only", OnReplica),
    ("interactive_timeout", NEVER),
    ("license", Fixed(Text("MIT"))),
    ("lower_case_table_names", Fixed(Number(0))),
    ("max_allowed_packet", Fixed(Number(MAX_PACKET_BYTES as i64))),
    (
        "max_execution_time",
        Count(
            |it| it.execution_time.as_millis() as u64,
            |it, ms| it.execution_time = Duration::from_millis(ms),
        ),
    ),
    ("net_buffer_length", Fixed(Number(16384))),
    ("net_read_timeout", NEVER),
    ("net_write_timeout", NEVER),
    ("performance_schema", Fixed(Number(0))),
    ("query_cache_size", Fixed(Number(0))),
    ("query_cache_type", Fixed(Text("OFF"))),
    ("read_only", OnReplica),
    ("session_track_schema", Kept(Number(1))),
    ("session_track_state_change", Kept(Number(0))),
    ("session_track_system_variables", Kept(Text("synod_position"))),
    ("socket", Fixed(Text(""))),
    ("sql_auto_is_null", Kept(Number(0))),
    ("sql_mode", Agreed(SQL_MODE, is_sql_mode)),
    ("sql_notes", Kept(Number(1))),
    ("sql_select_limit", Count(|it| it.select_limit, |it, rows| it.select_limit = rows)),
    ("super_read_only", OnReplica),
    (
        "synod_min_position",
        Count(|it| it.min_position.0, |it, position| it.min_position = Position(position)),
    ),
    ("synod_read", SynodRead),
    (
        "synod_wait_ms",
        Count(|it| it.wait.as_millis() as u64, |it, ms| it.wait = Duration::from_millis(ms).min(MAX_WAIT)),
    ),
    ("system_time_zone", Fixed(Text("UTC"))),
    ("time_zone", Kept(Text("SYSTEM"))),
    ("transaction_isolation", ISOLATION),
    ("transaction_read_only", ACCESS),
    ("tx_isolation", ISOLATION),
    ("tx_read_only", ACCESS),
    ("unique_checks", Kept(Number(1))),
    ("version", Fixed(Text(SERVER_VERSION))),
    ("version_comment", Fixed(Text("Synod"))),
    (
        "wait_timeout",
        Count(|it| it.idle.as_secs(), |it, s| it.idle = Duration::from_secs(s.max(1)).min(MAX_WAIT)),
    ),
];

fn is_charset(name: &str) -> bool {
    CHARSETS.contains(&name)
}

/// Drivers name their own default collation. Columns compare as bytes whatever the connection's is.
fn is_collation(name: &str) -> bool {
    name.split('_').next().is_some_and(is_charset)
}

fn is_sql_mode(modes: &str) -> bool {
    let known =
        |mode: &str| SQL_MODE.split(',').chain(IDLE_MODES.split(',')).any(|it| it.eq_ignore_ascii_case(mode));
    modes.split(',').all(|mode| mode.is_empty() || known(mode))
}

fn find(name: &str) -> Result<(&'static str, VariableKind)> {
    let found = VARIABLES.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
    found.copied().ok_or_else(|| {
        let family = name.split_once('_').map_or("", |(family, _)| family);
        match FAMILIES.split(' ').any(|it| it.eq_ignore_ascii_case(family)) {
            true => Error::unsupported(format_args!("the variable {name}")),
            false => Error::unknown_variable(name),
        }
    })
}

#[derive(Clone)]
pub struct Variables {
    on_primary: bool,
    pub autocommit: bool,
    // `synod_min_position` lets a client read its own writes on a replica. It is off, at 0, since only the client knows
    // the position, and reads then wait for it. Set it after a commit that such a read must see. The gain was not
    // measured. See journal/defaults.md.
    pub min_position: Position,
    pub wait: Duration,
    lock_wait: Option<Duration>,
    /// The session's own timeouts. Zero means the store's limits, which they cannot exceed.
    execution_time: Duration,
    idle_in_transaction: Duration,
    idle: Duration,
    // `synod_read`. `latest` sees every acknowledged commit, and is off on a replica because it costs a round: turn it
    // on there for reads that must not be stale. `local` skips the round, and is off on the primary because a deposed
    // one would answer stale rows: turn it on if those will do. Neither switch was measured. With 2 ms between members,
    // one client's read on the primary took 2.18 to 2.39 ms with the round, and 0.053 to 0.060 in a trial that skipped it
    // under a lease. See journal/strong-reads.md.
    pub read_latest: bool,
    pub is_latest_default: bool,
    /// Whether transactions are `READ ONLY` unless they say otherwise.
    pub read_only: bool,
    /// Whether the next transaction alone is `READ ONLY`, if the client has said.
    pub next_read_only: Option<bool>,
    pub select_limit: u64,
    /// Whether the client has named a collation for its literals that does not compare bytes.
    has_other_collation: bool,
    kept: BTreeMap<&'static str, Value<'static>>,
}

impl Variables {
    /// The values that this session began with.
    pub fn defaults(&self) -> Self {
        let is_latest_default = self.is_latest_default;
        Self { read_latest: is_latest_default, is_latest_default, ..Self::new(self.on_primary) }
    }

    pub fn new(on_primary: bool) -> Self {
        Self {
            on_primary,
            autocommit: true,
            min_position: Position(0),
            wait: DEFAULT_WAIT,
            lock_wait: None,
            execution_time: Duration::ZERO,
            idle_in_transaction: Duration::ZERO,
            idle: MAX_WAIT,
            read_latest: on_primary,
            is_latest_default: on_primary,
            read_only: false,
            next_read_only: None,
            select_limit: u64::MAX,
            has_other_collation: false,
            kept: BTreeMap::new(),
        }
    }

    pub fn lock_wait(&self) -> Duration {
        self.lock_wait.unwrap_or(self.wait)
    }

    pub fn statement_timeout(&self) -> Duration {
        if self.execution_time.is_zero() { Duration::MAX } else { self.execution_time }
    }

    /// How long the client may stay silent.
    pub fn idle_timeout(&self, in_transaction: bool) -> Duration {
        let is_stricter = in_transaction && !self.idle_in_transaction.is_zero();
        if is_stricter { self.idle.min(self.idle_in_transaction) } else { self.idle }
    }

    /// As on MariaDB, this overrides what was said of the next transaction alone.
    pub fn set_read_only(&mut self, read_only: bool) {
        (self.read_only, self.next_read_only) = (read_only, None);
    }

    pub fn next_is_read_only(&self) -> bool {
        self.next_read_only.unwrap_or(self.read_only)
    }

    fn get(&self, name: &str, kind: VariableKind) -> Value<'static> {
        match kind {
            Switch(get, _) => Value::Int(get(self).into()),
            Count(get, _) => get(self).into(),
            SynodRead => if self.read_latest { "latest" } else { "local" }.into(),
            OnReplica => Value::Int((!self.on_primary).into()),
            Kept(_) if self.kept.contains_key(name) => self.kept[name].clone(),
            Fixed(Number(number)) | Kept(Number(number)) => Value::Int(number),
            Fixed(Text(text)) | Kept(Text(text)) | Agreed(text, _) => text.into(),
        }
    }

    /// Every name and value, as `SHOW VARIABLES` spells them.
    pub fn list(&self, global: bool) -> impl Iterator<Item = (&'static str, Value<'static>)> {
        let variables = if global { self.defaults() } else { self.clone() };
        VARIABLES.iter().map(move |&(name, kind)| match (kind, variables.get(name, kind)) {
            (Switch(..) | OnReplica, value) => {
                (name, if value == Value::Int(0) { "OFF" } else { "ON" }.into())
            }
            (_, value) => (name, Value::Bytes(value.text().into_owned().into())),
        })
    }

    pub fn set(&mut self, name: &str, value: &Value<'_>) -> Result<()> {
        let (name, kind) = find(name)?;
        let given = value.text();
        let bad = || Error::bad_setting(name, &quote(&given));
        let text = str::from_utf8(&given).ok().filter(|text| text.len() <= MAX_KEPT_BYTES).ok_or_else(bad)?;
        match (kind, &*text.to_ascii_lowercase()) {
            (Switch(_, set), "1" | "on" | "true") => set(self, true),
            (Switch(_, set), "0" | "off" | "false") => set(self, false),
            (Count(_, set), number) => set(self, number.parse().map_err(|_| bad())?),
            (SynodRead, "latest") => self.read_latest = true,
            (SynodRead, "local") => self.read_latest = false,
            (Switch(..) | SynodRead, _) => return Err(bad()),
            (OnReplica | Fixed(_), _) => return Err(Error::read_only_variable(name)),
            (Agreed(_, means_the_same), text) if means_the_same(text) => {
                if name == "collation_connection" {
                    self.has_other_collation = !text.ends_with("_bin") && text != "binary";
                }
            }
            (Agreed(..), _) => return Err(Error::unsupported(format_args!("{name} = {}", quote(&given)))),
            (Kept(_), _) => drop(self.kept.insert(name, value.clone().into_owned())),
        }
        Ok(())
    }

    pub fn set_default(&mut self, name: &str) -> Result<()> {
        self.set(name, &plan::Variables::variable(self, name, true)?)
    }

    pub fn set_names(&mut self, charset: &str, collation: Option<&str>) -> Result<()> {
        if !charset.eq_ignore_ascii_case("default") {
            self.set("character_set_client", &charset.into())?;
        }
        collation.map_or(Ok(()), |collation| self.set("collation_connection", &collation.into()))
    }
}

impl plan::Variables for Variables {
    fn variable(&self, name: &str, global: bool) -> Result<Value<'static>> {
        let (name, kind) = find(name)?;
        Ok(if global { self.defaults().get(name, kind) } else { self.get(name, kind) })
    }

    fn has_other_collation(&self) -> bool {
        self.has_other_collation
    }
}
