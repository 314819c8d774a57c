//! Refuses a statement about accounts whose meaning depends on who sends it. An applier is no account, and has no role.

use synod_mariadb_server::tokens;
use wsrep::{Subject, Thread};

use crate::client_error::ClientError;
use crate::rules::expressions::is_listed;
use crate::rules::variables::split_settings;

/// Checks the statement that the thread is about to log as `events`.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), ClientError> {
    if thread.subject() != Some(Subject::Accounts) {
        return Ok(());
    }
    let (_, text) = synod_mariadb_record::statements(events).pop().unwrap_or_default();
    let all = Vec::from_iter(tokens(&text));
    let (_, words) = split_settings(&all)?;
    let names = |name: &str| words.iter().any(|word| is_listed(name, word));
    let why = if starts_with(words, &["grant revoke", "proxy", "on"]) {
        "replicas may not grant or revoke PROXY; grant a role instead"
    } else if names("current_role") || (names("current_user") && !logs_its_sender(words)) {
        "replicas would not know who CURRENT_USER or CURRENT_ROLE is; name the account or the role"
    } else if thread.is_setting() && names(",") {
        // The server logs the whole list, and an applier would keep the variables for the records that follow.
        "replicas would run the other assignments too; send SET PASSWORD by itself"
    } else if starts_with(words, &["set", "default", "role"]) && !has_three_plain_names(&text) {
        "replicas would misread a quote or a backslash in these names; use SET ROLE in each session"
    } else {
        return Ok(());
    };
    Err(ClientError::unrepeatable(why))
}

/// Whether the server logs the session's account with the statement. It does not for a grant of a role.
fn logs_its_sender(words: &[&[u8]]) -> bool {
    let is_on_something =
        words.iter().take_while(|word| !is_listed("to from", word)).any(|word| is_listed("on", word));
    (starts_with(words, &["grant revoke"]) && is_on_something)
        || starts_with(words, &["set", "password"])
        || starts_with(words, &["create", "role"])
        || starts_with(words, &["create", "or", "replace", "role"])
}

/// The server logs `SET DEFAULT ROLE 'role' FOR 'user'@'host'`, and escapes none of the names.
fn has_three_plain_names(text: &[u8]) -> bool {
    text.iter().filter(|&&byte| byte == b'\'').count() == 6 && !text.contains(&b'\\')
}

/// Whether each of the first words is in its list.
fn starts_with(words: &[&[u8]], lists: &[&str]) -> bool {
    words.len() >= lists.len() && lists.iter().zip(words).all(|(list, word)| is_listed(list, word))
}
