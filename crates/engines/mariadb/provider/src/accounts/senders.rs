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
    } else if (names("current_user") || implies_its_sender(words))
        && !synod_mariadb_record::has_sender(events)
    {
        // The server logs the sender as it looks that up, which it does only once for a statement that it keeps.
        "replicas would not know who has sent this prepared or stored statement; name the account, with FOR or WITH ADMIN"
    } else if may_be_denied_halfway(words, &thread.dialect()[0]) && !thread.may_write_accounts() {
        "it might be denied for only some of these accounts; send one GRANT for each"
    } else if thread.is_setting() && names(",") {
        // The server logs the whole list, and an applier would keep the variables for the records that follow.
        "replicas would run the other assignments too; send SET PASSWORD by itself"
    } else if starts_with(words, &["set", "default", "role"]) && !has_three_plain_names(&text) {
        "replicas would misread a name with a quote, a backslash or 120 bytes; use SET ROLE in each session"
    } else {
        return Ok(());
    };
    Err(ClientError::unrepeatable(why))
}

/// Whether the statement is about its sender's account without saying so.
fn implies_its_sender(words: &[&[u8]]) -> bool {
    let has_admin = words.windows(2).any(|pair| starts_with(pair, &["with", "admin"]));
    (starts_with(words, &["set", "password"]) && !starts_with(words, &["set", "password", "for"]))
        || (creates_role(words) && !has_admin)
}

fn creates_role(words: &[&[u8]]) -> bool {
    starts_with(words, &["create", "role"]) || starts_with(words, &["create", "or", "replace", "role"])
}

/// Whether it is a `GRANT` to several accounts that may create or alter one. The server looks at the sender's right to do that
/// only when it has granted to those before. `PUBLIC` is created by the first grant to it.
fn may_be_denied_halfway(words: &[&[u8]], modes: &str) -> bool {
    let grantees = || words.iter().skip_while(|word| !is_listed("to", word));
    let changes = "identified require max_queries_per_hour max_updates_per_hour max_connections_per_hour \
        max_user_connections max_statement_time public `public` 'public' \"public\"";
    starts_with(words, &["grant"])
        && grantees().any(|word| *word == b",")
        && (!modes.contains("NO_AUTO_CREATE_USER")
            || grantees().any(|word| is_listed(changes, word) || word.contains(&b'\\')))
}

/// Whether the server may log the session's account with the statement. It does not for a grant of a role.
fn logs_its_sender(words: &[&[u8]]) -> bool {
    let is_on_something =
        words.iter().take_while(|word| !is_listed("to from", word)).any(|word| is_listed("on", word));
    (starts_with(words, &["grant revoke"]) && is_on_something)
        || starts_with(words, &["set", "password"])
        || creates_role(words)
}

/// The server logs `SET DEFAULT ROLE 'role' FOR 'user'@'host'`, escapes none of the names, and cuts each off at 120 bytes.
fn has_three_plain_names(text: &[u8]) -> bool {
    text.iter().filter(|&&byte| byte == b'\'').count() == 6
        && !text.contains(&b'\\')
        && text.split(|&byte| byte == b'\'').all(|name| name.len() < 120)
}

/// Whether each of the first words is in its list.
fn starts_with(words: &[&[u8]], lists: &[&str]) -> bool {
    words.len() >= lists.len() && lists.iter().zip(words).all(|(list, word)| is_listed(list, word))
}
