//! The configuration files: `synod.toml` for a member's two processes, `router.toml` for a router,
//! and `admin.toml` for an operator's commands.
//!
//! What [`ConfigFile::load`] returns has been checked: its version is ours, it has no unknown key,
//! every value is in range, its paths are absolute, and it listens beyond loopback only with
//! credentials. Every refusal names the file and the key, and says how to fix it.
//!
//! `docs/reference/configuration.md` describes each key.

mod admin;
mod descriptors;
mod engine;
mod file;
mod member;
mod ports;
mod router;
mod security;
pub mod units;

pub use admin::{AdminConfig, Login};
pub use descriptors::Descriptors;
pub use engine::{EngineKind, MariaDbConfig, PostgresConfig};
pub use file::{ConfigError, ConfigFile, Setting, VERSION};
pub use member::{Config, LogConfig, Peer, StoreConfig, check_lease, host_of};
pub use ports::Ports;
pub use router::{RouterConfig, SqlProtocol};
pub use security::{Access, PasswordHash, TlsFiles, User};

#[cfg(test)]
mod tests;
