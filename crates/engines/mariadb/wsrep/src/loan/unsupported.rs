//! Other processors. The probe fails, so no loan is ever made.

use super::{Context, Shared};

pub fn probe() -> Result<(), &'static str> {
    Err("the processor is not an x86-64")
}

pub unsafe fn switch(_: *mut Context, _: *const Context) {
    unreachable!("no thread is lent")
}

pub unsafe fn sleep(_: *const Shared) {
    unreachable!("no thread is lent")
}
