//! What can go wrong with a connection.

use std::io;

use synod_types::{Generation, Serial};

use crate::frame::BadFrame;

/// Why a connection could not be made, or has ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The other end closed it between two frames.
    #[error("the connection was closed")]
    Closed,
    /// The operating system or TLS reported a failure.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// What arrived is not a frame of the expected message.
    #[error(transparent)]
    Frame(#[from] BadFrame),
    /// The two ends do not belong together; the text says why.
    #[error("{0}")]
    Refused(String),
    /// The other end belongs to another [generation](crate::generation) of this cluster.
    #[error("{explanation}")]
    OtherGeneration {
        /// Its generation.
        theirs: Generation,
        /// The certificate that it showed, unless there is no TLS.
        shown: Option<Serial>,
        /// What to tell an operator.
        explanation: String,
    },
    /// Nothing answered in time.
    #[error("no answer in time")]
    TimedOut,
    /// The local set-up is wrong; the text says how to fix it.
    #[error("{0}")]
    Setup(String),
}

impl Error {
    /// Whether the machine answered that nothing listens there: the process is surely not running.
    pub fn is_nobody_listening(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused)
    }
}

/// The same for a private key. The parser's own error is left out, since it can quote the key.
pub(crate) fn unusable_key<E>(what: &'static str) -> impl Fn(E) -> Error {
    move |_| unusable(what)("it is not a key in PEM form")
}

pub(crate) fn unusable<E: std::fmt::Display>(what: &'static str) -> impl Fn(E) -> Error {
    move |error| Error::Setup(format!("the {what} is unusable ({error}); `synod init` makes proper ones"))
}
