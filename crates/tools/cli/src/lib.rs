//! Everything behind the `synod` command.
//!
//! [`commands`] has a module for each command. They rest on [`layout`], the folder of files and
//! processes that `synod up` and `synod init` make, on [`remote`], which talks to a running
//! cluster, and on [`engines`], which has all that differs between database engines.
//! This is a library so that the end-to-end tests can use both.

/// `println!`, except that a reader who has gone away does not interrupt the work.
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($text)*).ok();
    }};
}

pub mod commands;
pub mod engines;
pub mod layout;
pub mod system;
mod termination;

pub use synod_remote as remote;
