//! Asks the provider before InnoDB makes, alters or drops a table, which no interface of the server does.
//!
//! The server shows InnoDB a new definition in `create`, and for an `ALTER TABLE` that may not need a copy, in
//! `check_if_supported_inplace_alter`. Nothing has changed by then, and an error ends the statement cleanly.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;

use crate::innodb::replaced;
use crate::server::provider::{allows, has_provider};
use crate::sys::abi::{Buffer, DropTable, Opaque, StorageEngine};
use crate::sys::engines::FAILED;
use crate::sys::layout::{
    ALTER_INFO_COLUMNS, ALTER_INFO_DROPS, ALTER_INFO_KEYS, ALTER_INFO_NAME, ALTER_INFO_ORIGINAL_TABLE,
    CREATE_FIELD_FLAGS, CREATE_FIELD_ORIGINAL, CREATE_INFO_ALTER_INFO, CREATE_INFO_DATA_DIRECTORY, DROP_NAME,
    DROP_TYPE, FIELD_FLAGS, FIELD_NAME, FOREIGN_KEY_ACTIONS, INPLACE_INFO_CREATE_INFO,
    INPLACE_INFO_OPERATIONS, KEY_TYPE, field, list, path_of,
};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::{ColumnChange, Method, NewTable, Sql, SqlError, Step, Thread};

const NOT_NULL: u32 = 1;
const AUTO_INCREMENT: u32 = 512;
const FOREIGN_KEY: u32 = 5;
const DROPPED_FOREIGN_KEY: u32 = 2;
/// `SET NULL` and `SET DEFAULT` follow it.
const CASCADE: u32 = 3;

/// The operation that `FORCE` asks for.
const RECREATE: u64 = 1 << 10;
/// The operations that add an index, unique or not, other than the primary key.
const ADD_INDEX: u64 = 1 << 35 | 1 << 37;
/// Those, and the ones that drop, rename, describe, reorder or ignore such an index.
const ABOUT_INDEXES: u64 = ADD_INDEX | 1 << 36 | 1 << 38 | 1 << 12 | 1 << 23 | 1 << 61 | 1 << 62;
/// The operations on the table's name, its options and its foreign keys.
const ABOUT_TABLE: u64 = 1 << 5 | 1 << 7 | 1 << 21 | 1 << 22;
/// Those that drop or rename a column, or give a virtual one another type or expression.
const REPLACE_COLUMN: u64 = 1 << 44 | 1 << 45 | 1 << 46 | 1 << 47 | 1 << 54;
// Some of the answers of `check_if_supported_inplace_alter`.
const ALTER_ERROR: c_int = 0;
const ALTER_REBUILD: c_int = 1;
const ALTER_REBUILD_WITH_LOCK: c_int = 2;
const ALTER_NO_REBUILD_WITH_LOCK: c_int = 3;
const ALTER_NO_REBUILD: c_int = 4;
const ALTER_INSTANT: c_int = 5;

/// The server's own function, which InnoDB and the partition engine share.
static DROP_TABLE: OnceLock<DropTable> = OnceLock::new();

thread_local! {
    /// Is `Some` during a [rehearsal](Sql::rehearse), and then takes its table.
    static REHEARSED: RefCell<Option<Option<NewTable>>> = const { RefCell::new(None) };
    /// Whether the thread has come through [`drop_table`].
    static HAS_DROPPED: Cell<bool> = const { Cell::new(false) };
    /// Whether the provider has called [`rebuild_in_place`] for the table that it is being shown.
    static WANTS_REBUILD: Cell<bool> = const { Cell::new(false) };
    /// The last statement to which that has added [`RECREATE`].
    static REBUILDER: Cell<Option<u64>> = const { Cell::new(None) };
    /// The last statement that has come to [`Step::Defined`].
    static DEFINER: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Some thread is about to open this file.
pub(crate) fn before_open(path: &[u8]) {
    if path.ends_with(b".TRG") && has_provider() && Thread::current_if_any().is_some() {
        guarded(|| allows(Step::ReadingTriggers));
    }
}

/// Whether some thread may create this file. The server writes a view or a trigger under a name that ends with `~`, and renames that.
pub(crate) fn may_create(path: &[u8]) -> bool {
    let is_text = path.ends_with(b"~")
        && has_provider()
        && Thread::current_if_any().is_some_and(|thread| thread.is_changing_schema());
    !is_text || guarded(|| allows(Step::WritingText))
}

pub(crate) fn is_rehearsing() -> bool {
    REHEARSED.with_borrow(Option::is_some)
}

impl Sql {
    /// Runs a statement up to the point at which it would give InnoDB a new table, and stops it there. `None` means
    /// that it has succeeded without coming to that. It is interrupted once it has made another engine's table, so that
    /// no `SELECT` could fill that.
    pub fn rehearse(&mut self, statement: &[u8]) -> Result<Option<NewTable>, SqlError> {
        REHEARSED.set(Some(None));
        let result = self.query_bytes(statement);
        match REHEARSED.take().flatten() {
            Some(table) => Ok(Some(table)),
            None => result.map(|_| None),
        }
    }
}

/// Tries out all that this module and `overrides` assume of the server. Call it before the server is ready.
pub fn prove_definitions(sql: &mut Sql) -> Result<(), String> {
    let failed = |error: SqlError| error.to_string();
    sql.query("CREATE TEMPORARY TABLE mysql.probe (a INT, b INT NOT NULL) ENGINE = InnoDB")
        .map_err(failed)?;
    let alter = b"ALTER TABLE mysql.probe MODIFY a INT AUTO_INCREMENT KEY, ADD c INT, \
                  ADD FOREIGN KEY (b) REFERENCES other (b) ON DELETE RESTRICT ON UPDATE CASCADE";
    let altered = sql.rehearse(alter).map_err(failed)?;
    let create = b"SET STATEMENT div_precision_increment = 29 FOR \
                   CREATE TEMPORARY TABLE mysql.elsewhere (a INT) ENGINE = InnoDB DATA DIRECTORY = '/dev'";
    let created = sql.rehearse(create).map_err(failed)?;
    HAS_DROPPED.set(false);
    sql.query("DROP TEMPORARY TABLE mysql.probe").map_err(failed)?;

    let kept = ColumnChange::default();
    let columns = [
        ColumnChange { loses_nulls: true, gains_auto_increment: true, ..kept },
        kept,
        ColumnChange { is_new: true, ..kept },
    ];
    let is_altered = altered.is_some_and(|it| {
        let has_original = it.original.is_some_and(|path| path.to_string_lossy().contains("#sql-temptable"));
        let has_names = it.former_names == ["a", "b", ""] && it.dropped_keys.is_empty();
        has_original
            && has_names
            && it.name == ["mysql", "probe"]
            && it.columns == columns
            && it.gains_cascade
    });
    let is_created = created.is_some_and(|it| {
        let overrides = |name: &str| it.overrides.iter().any(|found| found == name);
        let has_overrides = overrides("div_precision_increment") && !overrides("default_week_format");
        has_overrides && it.has_data_directory && it.original.is_none() && !it.gains_cascade
    });
    if !is_altered || !is_created || !HAS_DROPPED.get() {
        return Err("it describes a new table otherwise than the releases that Synod knows".into());
    }
    Ok(())
}

pub(crate) fn install(
    innodb: &mut StorageEngine,
    partitions: Option<&mut StorageEngine>,
) -> Result<(), String> {
    let own = innodb.drop_table.ok_or("its InnoDB cannot drop tables")?;
    DROP_TABLE.set(own).map_err(|_| "it is loaded already")?;
    // The partition engine deletes a file of its own before it turns to InnoDB, and so must be stopped itself.
    for engine in partitions.into_iter().chain([innodb]) {
        if engine.drop_table.replace(drop_table).is_none_or(|found| found as usize != own as usize) {
            return Err("its engines drop tables otherwise than those of MariaDB 10.11".into());
        }
    }
    Ok(())
}

unsafe extern "C" fn drop_table(engine: *mut StorageEngine, path: *const c_char) -> c_int {
    guarded(|| {
        HAS_DROPPED.set(true);
        // SAFETY: the server passes a C string.
        let name = unsafe { CStr::from_ptr(path) }.to_bytes();
        let is_scratch = name.windows(5).any(|it| it == b"/#sql");
        if !is_scratch && !allows(Step::Dropping) {
            return FAILED;
        }
        // SAFETY: the server's own function gets the server's arguments.
        replaced::removing(name, || unsafe {
            DROP_TABLE.get().expect("nothing leads here before it is set")(engine, path)
        })
    })
}

/// Stands in for InnoDB's `create`, which `own` calls.
///
/// # Safety
/// The arguments must be that method's `TABLE` and `HA_CREATE_INFO`.
pub(crate) unsafe fn create(table: Opaque, create_info: Opaque, own: impl Fn() -> c_int) -> c_int {
    // SAFETY: the caller vouches for them.
    if !unsafe { may_define(table, create_info, None, Some(Method::Copy)) } {
        return FAILED;
    }
    let error = own();
    if error == 0 && Thread::current().is_creating_table() {
        note_defined();
    }
    error
}

/// InnoDB has made a table for `CREATE TABLE`, or has altered one in place.
pub(crate) fn note_defined() {
    let thread = Thread::current();
    if thread.is_changing_schema() && DEFINER.replace(Some(thread.statement())) != Some(thread.statement()) {
        allows(Step::Defined);
    }
}

/// Has InnoDB make the table of the current [`Step::Defining`] anew, if it would add a `FULLTEXT` index to the present one.
/// The server is not told, so no `ALGORITHM` fails for that.
pub fn rebuild_in_place() {
    WANTS_REBUILD.set(true);
}

/// Passes on InnoDB's answer to `check_if_supported_inplace_alter`, which `own` calls, unless the provider refuses.
///
/// # Safety
/// The arguments must be that method's `TABLE` and `Alter_inplace_info`, which begins with its `HA_CREATE_INFO`.
pub(crate) unsafe fn plan_alter(table: Opaque, inplace_info: Opaque, own: impl Fn() -> c_int) -> c_int {
    let statement = Some(Thread::current().statement());
    // SAFETY: the caller vouches for them. The operations stay changed only if InnoDB's answer shows that it has understood.
    unsafe {
        let operations = inplace_info.byte_add(INPLACE_INFO_OPERATIONS).cast::<u64>();
        // All partitions share the operations, and each answers for what the statement has asked.
        let is_rebuilding = REBUILDER.get() == statement && *operations & RECREATE != 0;
        if is_rebuilding {
            *operations &= !RECREATE;
        }
        let (asked, answer) = (*operations, own());
        WANTS_REBUILD.set(false);
        let method = match answer {
            ALTER_REBUILD | ALTER_REBUILD_WITH_LOCK => Some(Method::Rebuild),
            ALTER_NO_REBUILD | ALTER_NO_REBUILD_WITH_LOCK if asked & ADD_INDEX != 0 => {
                Some(Method::Index { keeps_columns: asked & !(ABOUT_INDEXES | ABOUT_TABLE) == 0 })
            }
            _ => None,
        };
        if method.is_some() || asked & REPLACE_COLUMN != 0 {
            replaced::expect_swap(&Thread::current());
        }
        if !may_define(table, field(inplace_info, INPLACE_INFO_CREATE_INFO), Some(answer), method) {
            return ALTER_ERROR;
        }
        if is_rebuilding || (WANTS_REBUILD.get() && answer == ALTER_NO_REBUILD_WITH_LOCK) {
            *operations |= RECREATE;
            if own() == ALTER_REBUILD_WITH_LOCK {
                REBUILDER.set(statement);
            } else {
                *operations = asked;
                return if allows(Step::SkippingRebuild) { own() } else { ALTER_ERROR };
            }
        }
        answer
    }
}

/// Stands in for InnoDB's `rename_table`, which `own` calls.
pub(crate) fn rename(paths: [&CStr; 2], own: impl FnOnce() -> c_int) -> c_int {
    let [from, to] = paths.map(CStr::to_bytes);
    let paths = [from, to].map(|it| Path::new(OsStr::from_bytes(it)));
    // The server puts a table aside under such a name, and takes it back after a failure.
    let is_aside = paths.iter().any(|it| it.to_string_lossy().contains("/#sql-backup"));
    let is_allowed = is_aside || Thread::current_if_any().is_none() || allows(Step::Renaming(paths));
    let error = if is_allowed { replaced::removing(from, own) } else { FAILED };
    if error == 0 {
        replaced::note(to);
    }
    error
}

/// The path of a table's files within the data directory, from the names of its database and of itself in UTF-8.
pub fn file_name(names: [&[u8]; 2]) -> String {
    let spell = |name: &[u8]| {
        let mut spelled = vec![0; 5 * name.len() + 8];
        // SAFETY: the server gets a C string, and room for five bytes a character.
        let length = unsafe {
            (symbols().tablename_to_filename)(
                [name, b"\0"].concat().as_ptr(),
                spelled.as_mut_ptr(),
                spelled.len(),
            )
        };
        // A name that begins with `#mysql50#` is not spelled out.
        String::from_utf8_lossy(&spelled[..length as usize]).replace(['\'', '\\'], "?")
    };
    names.map(spell).join("/")
}

/// The current thread is about to scan `table`.
///
/// # Safety
/// That must be a `TABLE`.
pub(crate) unsafe fn before_scan(table: Opaque) {
    if Thread::current().is_changing_schema() {
        // SAFETY: the caller vouches for it.
        allows(Step::Scanning(&unsafe { path_of(table) }));
    }
}

unsafe fn may_define(
    table: Opaque,
    create_info: Opaque,
    plan: Option<c_int>,
    method: Option<Method>,
) -> bool {
    // SAFETY: the server passes these objects, and they have the fields that `layout` names.
    let (path, alter_info) =
        unsafe { (path_of(table), field::<Opaque>(create_info, CREATE_INFO_ALTER_INFO)) };
    let is_rehearsal = is_rehearsing();
    // A temporary table's path is absolute. Without an `Alter_info` the server makes a table again as it was.
    if alter_info.is_null() || (path.is_absolute() && !is_rehearsal) {
        return true;
    }
    // SAFETY: as above.
    let new = unsafe {
        let original = field::<Opaque>(alter_info, ALTER_INFO_ORIGINAL_TABLE);
        let name = field::<[Buffer; 2]>(alter_info, ALTER_INFO_NAME);
        NewTable {
            name: name.map(|part| String::from_utf8_lossy(part.bytes()).into()),
            definition: std::fs::read(path.with_extension("frm")).unwrap_or_default(),
            original: if original.is_null() { None } else { Some(path_of(original)) },
            columns: list(alter_info, ALTER_INFO_COLUMNS).into_iter().map(|it| column_change(it)).collect(),
            former_names: list(alter_info, ALTER_INFO_COLUMNS)
                .into_iter()
                .map(|it| former_name(it))
                .collect(),
            dropped_keys: list(alter_info, ALTER_INFO_DROPS)
                .into_iter()
                .filter_map(|it| dropped_key(it))
                .collect(),
            statement: Thread::current().with_query(<[u8]>::to_vec),
            path,
            has_data_directory: !field::<Opaque>(create_info, CREATE_INFO_DATA_DIRECTORY).is_null(),
            gains_cascade: list(alter_info, ALTER_INFO_KEYS).into_iter().any(|key| is_cascade(key)),
            cascades: list(alter_info, ALTER_INFO_KEYS).into_iter().filter(|&key| is_cascade(key)).count(),
            overrides: Vec::new(),
            is_instant: plan == Some(ALTER_INSTANT),
            is_made_anew: plan.is_none(),
        }
    };
    if is_rehearsal {
        REHEARSED.set(Some(Some(NewTable { overrides: Thread::current().overridden_variables(), ..new })));
        return false;
    }
    let is_allowed = allows(Step::Defining(&new));
    crate::schema::build::note_plan(new, method);
    is_allowed
}

// Each of the rest is safe for an object of the server's that has the fields which it reads.

unsafe fn column_change(column: Opaque) -> ColumnChange {
    // SAFETY: see above.
    let (original, gained) = unsafe {
        let original = field::<Opaque>(column, CREATE_FIELD_ORIGINAL);
        let former_flags = if original.is_null() { 0 } else { field::<u32>(original, FIELD_FLAGS) };
        (original, field::<u32>(column, CREATE_FIELD_FLAGS) & !former_flags)
    };
    ColumnChange {
        is_new: original.is_null(),
        loses_nulls: gained & NOT_NULL != 0,
        gains_auto_increment: gained & AUTO_INCREMENT != 0,
    }
}

unsafe fn former_name(column: Opaque) -> String {
    // SAFETY: see above.
    unsafe {
        let original = field::<Opaque>(column, CREATE_FIELD_ORIGINAL);
        let name = (!original.is_null()).then(|| field::<Buffer>(original, FIELD_NAME));
        name.map(|name| String::from_utf8_lossy(name.bytes()).into()).unwrap_or_default()
    }
}

unsafe fn dropped_key(drop: Opaque) -> Option<String> {
    // SAFETY: see above. An `Alter_drop` begins with a name, which a foreign key always has.
    unsafe {
        let is_key = field::<u32>(drop, DROP_TYPE) == DROPPED_FOREIGN_KEY;
        is_key.then(|| CStr::from_ptr(field(drop, DROP_NAME)).to_string_lossy().into())
    }
}

unsafe fn is_cascade(key: Opaque) -> bool {
    // SAFETY: see above. Only a foreign key has actions.
    unsafe {
        field::<u32>(key, KEY_TYPE) == FOREIGN_KEY
            && field::<[u32; 2]>(key, FOREIGN_KEY_ACTIONS).iter().any(|&action| action >= CASCADE)
    }
}
