//! The memory layout of what the server and a provider pass to each other, in version 26 of the interface.
//! A field that Synod does not use has a name that starts with an underscore, and only keeps its place.

use std::ffi::{c_char, c_int, c_uint, c_ulong, c_void};

pub type Opaque = *mut c_void;

/// What a provider's functions return.
pub type Status = c_int;
pub const OK: Status = 0;
pub const TRANSACTION_FAILED: Status = 3;
pub const CONNECTION_FAILED: Status = 6;
pub const NODE_FAILED: Status = 7;
pub const NOT_IMPLEMENTED: Status = 9;
pub const NOT_ALLOWED: Status = 10;

/// Certification, parallel applying, isolated statements, pausing and causal reads. Without the bit for
/// streaming, the server refuses to send a transaction in pieces.
pub const CAPABILITIES: u32 = 1 << 1 | 1 << 2 | 1 << 4 | 1 << 5 | 1 << 6;

/// Key types from this one up are taken by writers, and those below it by readers.
pub const FIRST_WRITING_KEY: c_int = 2;
/// The type of data that replicas must apply.
pub const ORDERED_DATA: c_int = 0;

#[repr(C, align(8))]
#[derive(Clone, Copy)]
pub struct Gtid {
    pub uuid: [u8; 16],
    pub seqno: i64,
}

impl Gtid {
    pub const NONE: Self = Self { uuid: [0; 16], seqno: -1 };
}

/// A transaction's place in the order, and where it came from.
#[repr(C)]
pub struct Placement {
    pub gtid: Gtid,
    pub origin: [u8; 16],
    pub transaction: u64,
    pub connection: u64,
    pub depends_on: i64,
}

#[repr(C)]
pub struct Buffer {
    pub start: *const u8,
    pub length: usize,
}

impl Buffer {
    /// # Safety
    /// The buffer must be one that the server passed to the current call.
    pub unsafe fn bytes(&self) -> &[u8] {
        // SAFETY: the caller vouches for the buffer.
        unsafe { slice(self.start, self.length) }
    }
}

/// A C array, whose pointer may be null if it is empty.
///
/// # Safety
/// Unless `count` is 0, that many items must lie at `start` for as long as the result is used.
pub unsafe fn slice<'a, T>(start: *const T, count: usize) -> &'a [T] {
    // SAFETY: the caller vouches for the items.
    if count == 0 { &[] } else { unsafe { std::slice::from_raw_parts(start, count) } }
}

#[repr(C)]
pub struct Key {
    pub parts: *const Buffer,
    pub count: usize,
}

/// The server keeps one for each open transaction. `state` starts out null, and is the provider's to use.
#[repr(C)]
pub struct Handle {
    pub transaction: u64,
    pub state: Opaque,
}

/// A group of servers. The server is told that it is alone, since membership is the log's business.
#[repr(C)]
pub struct View {
    pub state: Gtid,
    pub number: i64,
    pub status: c_int,
    pub capabilities: u32,
    pub own_index: c_int,
    pub members: c_int,
    pub protocol: c_int,
    pub first_member: ViewMember,
}

#[repr(C, align(8))]
pub struct ViewMember {
    pub id: [u8; 16],
    pub name: [u8; 32],
    pub address: [u8; 256],
}

/// What the server hands to `init`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Setup {
    pub context: Opaque,
    _names_and_options: [*const c_char; 5],
    pub protocol: c_int,
    pub recovered: *const Gtid,
    _state: Opaque,
    _log: Opaque,
    pub connected: unsafe extern "C" fn(Opaque, *const View) -> c_int,
    pub view: unsafe extern "C" fn(Opaque, Opaque, *const View, *const c_char, usize) -> c_int,
    _request_state: Opaque,
    _encrypt: Opaque,
    pub apply:
        unsafe extern "C" fn(Opaque, *const Handle, u32, *const Buffer, *const Placement, *mut bool) -> c_int,
    _unordered: Opaque,
    _donate_state: Opaque,
    pub synced: unsafe extern "C" fn(Opaque) -> c_int,
}

/// A provider's table of functions and names. Two more words follow it, which are the loader's own.
pub type Table = [*const (); 43];

/// An audit plugin's description of itself.
#[repr(C)]
pub struct Audit {
    pub interface: c_int,
    pub release: Option<unsafe extern "C" fn(Opaque)>,
    pub notify: unsafe extern "C" fn(Opaque, u32, *const AuditEvent),
    pub classes: u64,
}

/// How general events start. Connection events share the first two fields, and table events the first. Both
/// are at least as long.
#[repr(C)]
pub struct AuditEvent {
    pub kind: u32,
    pub error: c_int,
    _thread: u64,
    _user: *const c_char,
    _user_length: u32,
    pub command: *const c_char,
    _command_length: u32,
    pub query: *const u8,
    pub query_length: u32,
}

/// How table events start.
#[repr(C)]
pub struct TableEvent {
    _kind_and_session: [usize; 9],
    pub database: Buffer,
    pub table: Buffer,
    _new_names: [Buffer; 2],
    pub is_read_only: c_int,
}

/// One entry in a library's list of plugins. The list ends with an entry of zeros.
#[repr(C)]
pub struct Plugin {
    pub kind: c_int,
    pub description: *const Audit,
    pub name: *const c_char,
    pub author: *const c_char,
    pub summary: *const c_char,
    pub licence: c_int,
    pub start: Option<unsafe extern "C" fn(Opaque) -> c_int>,
    pub stop: usize,
    pub version: u32,
    pub variables: [usize; 2],
    pub version_text: *const c_char,
    pub maturity: u32,
}

// SAFETY: it points only to statics, which never change.
unsafe impl Sync for Plugin {}

/// The beginning of a storage engine's description of itself.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct StorageEngine {
    numbers: [u32; 3],
    close_connection: usize,
    pub interrupt: Option<unsafe extern "C" fn(*mut Self, Opaque, c_int)>,
    pub set_savepoint: Option<unsafe extern "C" fn(*mut Self, Opaque, Opaque) -> c_int>,
    pub return_to_savepoint: Option<unsafe extern "C" fn(*mut Self, Opaque, Opaque) -> c_int>,
    pub may_release_locks: Option<unsafe extern "C" fn(*mut Self, Opaque) -> bool>,
    pub release_savepoint: Option<unsafe extern "C" fn(*mut Self, Opaque, Opaque) -> c_int>,
    pub commit: Option<unsafe extern "C" fn(*mut Self, Opaque, bool) -> c_int>,
    pub commit_in_order: Option<unsafe extern "C" fn(*mut Self, Opaque, bool)>,
    pub roll_back: Option<unsafe extern "C" fn(*mut Self, Opaque, bool) -> c_int>,
    pub prepare: Option<unsafe extern "C" fn(*mut Self, Opaque, bool) -> c_int>,
    prepare_in_order: usize,
    list_prepared: usize,
    pub commit_prepared: Option<EndPrepared>,
    pub roll_back_prepared: Option<EndPrepared>,
    flush_log: usize,
    checkpoints_and_cursors: [usize; 4],
    pub open_table: Option<OpenTable>,
    drop_database: usize,
    pub drop_table: Option<DropTable>,
    stop: usize,
    pub take_snapshot: Option<unsafe extern "C" fn(*mut Self, Opaque) -> c_int>,
    logs_status_and_flags: [usize; 6],
    binlog: [usize; 2],
    pub abort: Option<unsafe extern "C" fn(*mut Self, Opaque, Opaque, c_char)>,
    pub store_position: Option<unsafe extern "C" fn(*mut Self, Opaque) -> c_int>,
    pub read_position: Option<unsafe extern "C" fn(*mut Self, Opaque) -> c_int>,
}

/// Makes the handler for a table, from its share and in some memory.
pub type OpenTable = unsafe extern "C" fn(*mut StorageEngine, Opaque, Opaque) -> Opaque;

/// Ends the prepared transaction that has an `XID`.
pub type EndPrepared = unsafe extern "C" fn(*mut StorageEngine, Opaque) -> c_int;

/// Drops the table at a path.
pub type DropTable = unsafe extern "C" fn(*mut StorageEngine, *const c_char) -> c_int;

impl StorageEngine {
    /// Whether it has the functions that InnoDB has, and lacks those that it lacks. No version number covers this
    /// structure, but a field more or less would shift that pattern.
    pub fn is_laid_out_as_innodb(&self) -> bool {
        let functions = self.open_table.is_some() && self.take_snapshot.is_some();
        let savepoints = self.set_savepoint.is_some() && self.return_to_savepoint.is_some();
        let endings = self.prepare.is_some() && self.commit.is_some() && self.roll_back.is_some();
        functions
            && self.interrupt.is_some()
            && savepoints
            && self.may_release_locks.is_some()
            && self.release_savepoint.is_some()
            && endings
            && self.commit_prepared.is_some()
            && self.roll_back_prepared.is_some()
            && self.commit_in_order.is_some()
            && self.flush_log != 0
            && self.checkpoints_and_cursors == [0; 4]
            && self.drop_database != 0
            && self.drop_table.is_some()
            && self.stop != 0
            && self.binlog == [0; 2]
            && self.abort.is_some()
            && self.store_position.is_some()
            && self.read_position.is_some()
    }
}

/// One entry in a list of status variables.
#[repr(C)]
pub struct StatusVariable {
    pub name: *const c_char,
    pub value: Opaque,
    pub kind: c_int,
}

impl StatusVariable {
    /// The kind whose `value` is a function that fills in another entry.
    pub const COMPUTED: c_int = 13;
}

/// The beginning of a session's network state, which the server's client library has too.
#[repr(C)]
pub struct Connection {
    pub transport: Opaque,
    _buffer: usize,
    pub buffer_end: *const u8,
    _written: usize,
    /// The last request that was read. The answer to it is written to the same buffer.
    pub request: *const u8,
    pub socket: c_int,
    _lengths: [c_ulong; 6],
    _counts_and_timeouts: [c_int; 6],
    _status: usize,
    _flags: [u8; 4],
    pub is_compressed: u8,
    pub thread: Opaque,
}

/// The start of the server's description of a call's arguments.
#[repr(C)]
pub struct Arguments {
    pub(crate) count: c_uint,
    pub(crate) types: *mut c_int,
    pub(crate) values: *const *const u8,
    pub(crate) lengths: *const c_ulong,
}

/// The start of what a function tells the server about its result.
#[repr(C)]
pub struct Description {
    _is_nullable: u8,
    _decimals: c_uint,
    pub(crate) max_length: c_ulong,
    pub(crate) state: *mut (),
    pub(crate) is_constant: u8,
}
