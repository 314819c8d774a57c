//! The lowest layer: the layouts of the server's structures, the names of its functions, and the means to change its method tables.

pub(crate) mod abi;
pub(crate) mod engines;
pub(crate) mod fulltext;
pub(crate) mod handler;
pub(crate) mod hook;
pub(crate) mod layout;
pub(crate) mod methods;
pub(crate) mod process;
pub(crate) mod structures;
pub(crate) mod symbols;
pub(crate) mod vtable;
