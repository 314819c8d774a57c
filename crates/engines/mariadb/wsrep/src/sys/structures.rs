//! The structures of the server that no interface for plugins describes, as far as this library uses them.

use std::ffi::{c_char, c_int, c_uint, c_ulong, c_ulonglong};
use std::sync::atomic::AtomicPtr;

use crate::sys::abi::{Buffer, Opaque};

/// The start of the server's table of client functions.
#[repr(C)]
pub(crate) struct Service {
    pub init: unsafe extern "C" fn(Opaque) -> Opaque,
    pub connect_locally: unsafe extern "C" fn(Opaque) -> Opaque,
    _connect: usize,
    pub error_number: unsafe extern "C" fn(Opaque) -> c_uint,
    pub error_text: unsafe extern "C" fn(Opaque) -> *const c_char,
    pub query: unsafe extern "C" fn(Opaque, *const u8, c_ulong) -> c_int,
    _counts: [usize; 2],
    pub store_result: unsafe extern "C" fn(Opaque) -> Opaque,
    pub free_result: unsafe extern "C" fn(Opaque),
    pub next_row: unsafe extern "C" fn(Opaque) -> *const *const u8,
    pub close: unsafe extern "C" fn(Opaque),
    _options: usize,
    pub lengths: unsafe extern "C" fn(Opaque) -> *const c_ulong,
    _set_character_set: usize,
    pub columns: unsafe extern "C" fn(Opaque) -> c_uint,
}

/// The server's `SHOW_VAR`.
#[repr(C)]
pub(crate) struct Listed {
    pub name: *const c_char,
    pub variable: Opaque,
    pub kind: c_int,
}

/// The server's `Type_cast_attributes`.
#[repr(C)]
pub(crate) struct Cast {
    pub character_set: Opaque,
    pub _length_and_decimals: [c_ulonglong; 2],
    pub _are_specified: [bool; 2],
}

/// The server's `Native_func_registry`. The parser passes over one that has no builder.
#[repr(C)]
pub(crate) struct NativeFunction {
    pub name: Buffer,
    pub builder: AtomicPtr<Builder>,
}

// SAFETY: its name is a static string.
unsafe impl Send for NativeFunction {}
// SAFETY: the same.
unsafe impl Sync for NativeFunction {}

/// The server's `Create_func`: a C++ object that has no fields, and of whose methods only the first is ever called.
#[repr(C)]
pub(crate) struct Builder {
    pub methods: &'static [unsafe extern "C" fn(Opaque, Opaque, &Buffer, Opaque) -> Opaque; 1],
}

pub(crate) type Authenticate = unsafe extern "C" fn(Opaque, Opaque) -> c_int;

/// The beginning of the server's `st_mysql_auth`.
#[repr(C)]
pub(crate) struct LoginMethod {
    _interface: c_int,
    pub name: *const c_char,
    pub authenticate: Authenticate,
}

/// The function through which a `Vio` sends.
pub(crate) type Write = unsafe extern "C" fn(Opaque, *const u8, usize) -> isize;

/// The server's `List<FOREIGN_KEY_INFO>`.
#[repr(C)]
pub(crate) struct ForeignKeys {
    pub first: *const ForeignKeyNode,
    _last: Opaque,
    pub count: c_uint,
}

#[repr(C)]
pub(crate) struct ForeignKeyNode {
    pub next: *const Self,
    pub key: *mut ForeignKey,
}

/// The start of a `FOREIGN_KEY_INFO`.
#[repr(C)]
pub(crate) struct ForeignKey {
    _name: Opaque,
    pub child: [*const Buffer; 2],
    _parent: [Opaque; 2],
    pub on_update_and_delete: [c_uint; 2],
}

/// The server's `XID`: three numbers and 128 bytes.
pub(crate) type StoredPosition = [u64; 19];

/// An `MDL_wait_for_graph_visitor`, which looks at one waiter and at those that are directly in its way.
#[repr(C)]
pub(crate) struct Visitor {
    pub methods: &'static VisitorMethods,
    /// `m_lock_open_count`, in the releases that have it.
    pub _count: usize,
    pub waiter: Opaque,
    pub ends_wait: bool,
    pub blockers: Vec<u64>,
}

#[repr(C)]
pub(crate) struct VisitorMethods {
    pub enter_node: unsafe extern "C" fn(&mut Visitor, Opaque) -> bool,
    pub leave_node: unsafe extern "C" fn(&mut Visitor, Opaque),
    pub inspect_edge: unsafe extern "C" fn(&mut Visitor, Opaque) -> bool,
}
