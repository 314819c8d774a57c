//! Lets a request's answers leave in one packet.
//!
//! The server sends each statement's OK by itself, and each packet costs the kernel's whole TCP path and a wake-up of the
//! client. Most of them go out while rows are locked. A corked socket only collects them.

use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};
use std::sync::LazyLock;

use crate::Thread;
use crate::sys::abi::{Connection, Opaque, StatusVariable};
use crate::sys::symbols::symbols;

type Show = unsafe extern "C" fn(Opaque, *mut StatusVariable, Opaque, Opaque, c_int) -> c_int;

/// The server has no call that gives a session's socket. But the function behind the status variable `Compression` gives
/// the address of a field in the session's [`Connection`].
static SHOW_COMPRESSION: LazyLock<Option<Show>> = LazyLock::new(|| {
    // SAFETY: the list never changes, its names are C strings, and it ends with an entry that has none.
    unsafe {
        let all = (0..).map(|index| &*(symbols().status_vars.as_ptr().cast::<StatusVariable>()).add(index));
        all.take_while(|it| !it.name.is_null())
            .find(|it| CStr::from_ptr(it.name) == c"Compression" && it.kind == StatusVariable::COMPUTED)
            .map(|it| std::mem::transmute::<Opaque, Show>(it.value))
    }
});

/// While it lives, the kernel holds back what a session sends, though not a full packet, and not for more than about 200 ms.
pub struct Cork(c_int);

impl Thread {
    /// Corks the session's socket, if that is a TCP socket and can be found. Drop the result before the session ends.
    pub fn cork(&self) -> Option<Cork> {
        let socket = self.network()?.socket;
        set_cork(socket, true).then(|| Cork(socket))
    }

    /// A copy of the session's network state, if that can be found.
    pub(crate) fn network(&self) -> Option<Connection> {
        self.find_network().map(|(_, connection)| connection)
    }

    /// The same, after its address.
    pub(crate) fn find_network(&self) -> Option<(Opaque, Connection)> {
        let mut shown = StatusVariable { name: null(), value: null_mut(), kind: 0 };
        // SAFETY: the function uses only its first two arguments. What is read lies within the server's large object for
        // the thread even if the layout is another, and then the check of `thread` fails.
        let (start, connection) = unsafe {
            (*SHOW_COMPRESSION)?(self.0, &mut shown, null_mut(), null_mut(), 0);
            let start = shown.value.byte_sub(std::mem::offset_of!(Connection, is_compressed));
            (start, start.cast::<Connection>().read_unaligned())
        };
        (connection.thread == self.0).then_some((start, connection))
    }
}

impl Drop for Cork {
    fn drop(&mut self) {
        set_cork(self.0, false);
    }
}

fn set_cork(socket: c_int, is_on: bool) -> bool {
    let (value, size) = (c_int::from(is_on), size_of::<c_int>() as libc::socklen_t);
    // SAFETY: the kernel only reads the value.
    unsafe {
        libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_CORK, (&raw const value).cast(), size) == 0
    }
}
