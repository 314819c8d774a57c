//! Takes the place of some functions of the C library, so that a power cut or a failing disk loses and hides nothing.

pub(crate) mod durable;
pub(crate) mod fence;
mod next;
pub(crate) mod pages;
pub(crate) mod room;
pub(crate) mod scratch;
pub(crate) mod unread;
