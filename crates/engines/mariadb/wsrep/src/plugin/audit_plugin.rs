//! The library as an audit plugin. The wsrep interface knows only transactions, so this is where sessions,
//! requests and errors come from.

use std::ffi::{CStr, c_int};
use std::ptr::null;

use crate::innodb::snapshot;
use crate::plugin::install;
use crate::schema::definition;
use crate::server::fields::Fields;
use crate::server::provider::{has_provider, tell};
use crate::session::{answers, cleared, interruptions};
use crate::sys::abi::{Audit, AuditEvent, Opaque, Plugin, TableEvent};
use crate::sys::process::{exit, guarded};
use crate::{Event, Thread};

const GENERAL: u32 = 0;
const LOG: u32 = 0;
const ERROR: u32 = 1;
const RESULT: u32 = 2;
const STATUS: u32 = 3;

const CONNECTION: u32 = 1;
const CONNECT: u32 = 0;
const DISCONNECT: u32 = 1;
const CHANGE_USER: u32 = 2;

const TABLE: u32 = 15;
const LOCK: u32 = 0;
const CREATE: u32 = 1;
const DROP: u32 = 2;
const ALTER: u32 = 4;

/// `ER_NEED_REPREPARE`: a table has changed since the statement was prepared.
const NEEDS_PREPARING: i32 = 1615;
const UNKNOWN_DATABASE: i32 = 1049;

unsafe extern "C" fn start(_: Opaque) -> c_int {
    // SAFETY: the server starts audit plugins after its storage engines, and before it opens a table of theirs.
    if let Some(Err(why)) = guarded(|| has_provider().then(|| unsafe { install::after_engines() })) {
        eprintln!("error: Synod cannot start in this server: {why}");
        exit(1);
    }
    0
}

unsafe extern "C" fn notify(thread: Opaque, class: u32, event: *const AuditEvent) {
    if !has_provider() || thread.is_null() {
        return;
    }
    guarded(|| {
        // SAFETY: this is called only for a table event.
        let table_event = || unsafe { &*event.cast::<TableEvent>() };
        // SAFETY: its names live as long as it does.
        let names = || unsafe { (table_event().database.bytes(), table_event().table.bytes()) };
        // SAFETY: the server passes an event, and a thread that lives until this returns.
        let (thread, event) = unsafe { (Thread::new(thread), &*event) };
        // SAFETY: general events name their command with a C string, unless the server has no name for it.
        let command = || if event.command.is_null() { c"" } else { unsafe { CStr::from_ptr(event.command) } };
        let event = match (class, event.kind) {
            (GENERAL, LOG) => {
                // Under `LOCK TABLES`, no table is unlocked between a procedure's arguments and its first statement.
                if command() == c"Query"
                    && let Some(fields) = Fields::get().filter(|it| it.is_nested(&thread))
                {
                    fields.close_committed(&thread);
                }
                if thread.is_before_first_statement() {
                    crate::workarounds::row_types::forget();
                    // The thread's last session may have ended in a transaction.
                    if thread.is_autocommitting() {
                        snapshot::forget_position();
                    }
                }
                answers::begin_statement();
                Event::Began
            }
            (GENERAL, ERROR) => {
                crate::schema::table_cache::note_error(&thread);
                // An error's event has its message in place of a command.
                if event.error != NEEDS_PREPARING {
                    cleared::note(&thread, event.error as u32, command().to_string_lossy().into());
                }
                let quoted = || command().to_bytes().splitn(2, |&byte| byte == b'\'').nth(1);
                let name = || quoted()?.rsplitn(2, |&byte| byte == b'\'').nth(1);
                match (event.error == UNKNOWN_DATABASE).then(name).flatten() {
                    Some(name) if thread.is_choosing_database() => Event::MissingDatabase(name),
                    _ => Event::Failing(event.error as u32),
                }
            }
            (GENERAL, RESULT) => Event::StatementEnded { failed: false, ends_request: true },
            (GENERAL, STATUS) => {
                crate::innodb::generated::end_opening();
                crate::schema::programs::HAS_RUN.set(false);
                if command() == c"Reset connection" {
                    crate::schema::parsing::forget();
                    thread.mark_as_client();
                    tell(&thread, Event::Reset);
                }
                // `execute_loop` prepares such a statement anew and runs it again, so its transaction is still to come.
                let failed = event.error != 0 && event.error != NEEDS_PREPARING;
                // A program's statement has no answer that could have been sent by now.
                let failed = failed || (thread.is_nested() && cleared::restore(&thread));
                if event.error == 0 {
                    crate::innodb::transaction::note_success(&thread);
                }
                let is_outermost = || Fields::get().is_some_and(|it| !it.is_nested(&thread));
                if !thread.has_answered() && thread.is_in_text_request() && is_outermost() {
                    crate::session::clock::advance(&thread);
                }
                Event::StatementEnded { failed, ends_request: thread.has_answered() }
            }
            (CONNECTION, CONNECT) if event.error == 0 => {
                answers::watch(&thread);
                crate::schema::parsing::forget();
                Event::Connected
            }
            (CONNECTION, DISCONNECT) => {
                interruptions::forget(&thread);
                Event::Disconnected
            }
            (CONNECTION, CHANGE_USER) => {
                thread.mark_as_client();
                Event::Reset
            }
            (TABLE, LOCK) => {
                interruptions::note(&thread);
                if names() == (b"mysql", b"proc") {
                    crate::schema::parsing::note_routines(&thread);
                }
                Event::UsingTable {
                    is_servers: matches!(names().0, b"mysql" | b"performance_schema"),
                    is_system: crate::server::waits::is_system_table(names()),
                    is_for_writing: table_event().is_read_only == 0,
                    names: names().into(),
                }
            }
            (TABLE, CREATE) if definition::is_rehearsing() => return thread.interrupt(),
            (TABLE, CREATE) => Event::CreatedTable,
            (TABLE, ALTER) => Event::AlteringTable,
            (TABLE, DROP) => Event::DroppedTable { database: names().0, table: names().1 },
            _ => return,
        };
        answers::probe(&thread, &event);
        tell(&thread, event);
        if let Event::StatementEnded { ends_request, .. } = event
            && (ends_request || !thread.is_nested())
        {
            cleared::end_statement(ends_request);
        }
    });
}

static AUDIT: Audit =
    Audit { interface: 0x0302, release: None, notify, classes: 1 << GENERAL | 1 << CONNECTION | 1 << TABLE };

const END: Plugin = Plugin {
    kind: 0,
    description: null(),
    name: null(),
    author: null(),
    summary: null(),
    licence: 0,
    start: None,
    stop: 0,
    version: 0,
    variables: [0; 2],
    version_text: null(),
    maturity: 0,
};

#[unsafe(export_name = "_maria_plugin_interface_version_")]
static PLUGIN_INTERFACE: c_int = 0x010f;

#[unsafe(export_name = "_maria_sizeof_struct_st_plugin_")]
static PLUGIN_SIZE: c_int = size_of::<Plugin>() as c_int;

#[unsafe(export_name = "_maria_plugin_declarations_")]
static PLUGINS: [Plugin; 2] = [
    Plugin {
        kind: 5, // An audit plugin.
        description: &AUDIT,
        start: Some(start),
        name: c"synod".as_ptr(),
        author: c"Synod".as_ptr(),
        summary: c"Tells Synod's provider about sessions".as_ptr(),
        licence: 2, // BSD, which is the nearest to MIT.
        version: 0x0100,
        version_text: c"1.0".as_ptr(),
        maturity: 5, // The server refuses to load anything much less mature than itself.
        ..END
    },
    END,
];
