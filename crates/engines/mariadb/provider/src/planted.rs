//! Deliberate bugs, which show that the system tests would notice the loss of a defence.

#[cfg(all(feature = "planted", not(debug_assertions)))]
compile_error!("planted bugs cannot be part of a release build; use `--profile planted`");

/// Whether this build has the `planted` feature, and `SYNOD_PLANTED` names `bug`.
pub fn is_on(bug: &str) -> bool {
    cfg!(feature = "planted") && std::env::var_os("SYNOD_PLANTED").is_some_and(|name| name == bug)
}
