//! What a client is told about its transactions.

mod answers;
mod busy_rows;
mod hidden_aborts;
mod id_owners;
mod ids;
mod kills;
mod row_waits;
#[cfg(target_arch = "x86_64")]
mod runners;
mod sessions;
