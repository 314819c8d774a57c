//! What readers are sent for a schema change. The log has what the primary was asked to do, where a binlog has what
//! it did.

use synod_mariadb_server::tokens;

/// Names the definer in a `CREATE PACKAGE` that does not, as the server does for other routines. A replica would make the
/// package run with its caller's rights. The event says who `CURRENT_USER` is.
pub fn with_definer(statement: &[u8]) -> Option<Vec<u8>> {
    let is = |word: &[u8], keyword: &str| word.eq_ignore_ascii_case(keyword.as_bytes());
    let mut words = tokens(statement);
    let mut word = words.next()?;
    while is(word, "set") {
        words.find(|word| is(word, "for"))?;
        word = words.next()?;
    }
    let kind = words.find(|word| !is(word, "or") && !is(word, "replace"))?;
    if !is(word, "create") || !is(kind, "package") {
        return None;
    }
    let (start, rest) = statement.split_at(kind.as_ptr().addr() - statement.as_ptr().addr());
    Some([start, b"DEFINER = CURRENT_USER ", rest].concat())
}

/// Spells out `copy`, which is a `CREATE TABLE ... LIKE` of the table that `temporary` defines. Readers lack that table.
pub fn with_columns_of(temporary: &[u8], copy: &[u8]) -> Option<Vec<u8>> {
    // The start goes without its comments, since one that holds SQL may end only after the name.
    let (mut spelled, mut end) = (Vec::new(), copy.as_ptr());
    for word in tokens(&copy[..end_of_name(copy)?]) {
        spelled.extend((word.as_ptr() != end).then_some(b' '));
        spelled.extend(word);
        end = word.as_ptr_range().end;
    }
    Some([spelled.trim_ascii_start(), b" ", &temporary[end_of_name(temporary)?..]].concat())
}

/// Whether it is a `CREATE TABLE` or a `CREATE SEQUENCE` with `IF NOT EXISTS`.
pub fn creates_if_missing(statement: &[u8]) -> bool {
    let mut words = tokens(statement).map(<[u8]>::to_ascii_lowercase).peekable();
    while words.next_if(|word| word == b"set").is_some() {
        words.find(|word| word == b"for");
    }
    let start = Vec::from_iter(words.take(3)).join(&b' ');
    start == b"create table if" || start == b"create sequence if"
}

/// Where a `CREATE TABLE` goes on after the table's name.
fn end_of_name(statement: &[u8]) -> Option<usize> {
    let mut words = tokens(statement).skip_while(|word| !word.eq_ignore_ascii_case(b"table"));
    let next = words.find(|word| *word == b"(" || word.eq_ignore_ascii_case(b"like"))?;
    Some(next.as_ptr().addr() - statement.as_ptr().addr())
}

/// Whether it creates a table, and `SET STATEMENT` sets `innodb_strict_mode` for that. A replica passes over such settings.
pub fn creates_table_with_strictness(statement: &[u8]) -> bool {
    let is = |word: &[u8], keyword: &str| word.eq_ignore_ascii_case(keyword.as_bytes());
    let (mut words, mut is_set) = (tokens(statement).peekable(), false);
    while words.next_if(|word| is(word, "set")).is_some() {
        for word in words.by_ref().take_while(|word| !is(word, "for")) {
            is_set |= is(word, "innodb_strict_mode");
        }
    }
    let mut words = words.filter(|word| !is(word, "or") && !is(word, "replace"));
    is_set && ["create", "table"].iter().all(|keyword| words.next().is_some_and(|word| is(word, keyword)))
}

/// What a replica is sent for a function that may write and is not deterministic. One with a binlog of its own refuses that
/// unless it trusts such functions. That one alone is told that it `READS SQL DATA`, which does not limit what it does.
pub fn for_distrustful_replicas(statement: &[u8]) -> Option<Vec<u8>> {
    // The server words it: with its names in quotes, a line that ends with its type, and one for each characteristic.
    const OPENING: [&[u8]; 7] = [b"CREATE", b"OR", b"REPLACE", b"DEFINER", b"=", b"@", b"AGGREGATE"];
    let mut words = tokens(statement);
    words.find(|it| !OPENING.contains(it) && !b"`\"".contains(&it[0])).filter(|it| *it == b"FUNCTION")?;
    let mut depth = 0;
    let close = words.find(|it| {
        depth += i32::from(*it == b"(") - i32::from(*it == b")");
        depth == 0 && *it == b")"
    })?;
    let after = close.as_ptr().addr() - statement.as_ptr().addr();
    let (start, rest) =
        statement.split_at(after + statement[after..].iter().position(|it| *it == b'\n')? + 1);
    let rest = rest.strip_prefix(b"    MODIFIES SQL DATA\n").unwrap_or(rest);
    if ["NO SQL", "READS SQL DATA", "DETERMINISTIC"]
        .iter()
        .any(|it| rest.starts_with(format!("    {it}\n").as_bytes()))
    {
        return None;
    }
    let hex = |text: &[u8]| String::from_iter(text.iter().map(|it| format!("{it:02x}")));
    let (harmless, own) = (hex(&[start, b"    READS SQL DATA\n", rest].concat()), hex(statement));
    Some(format!("EXECUTE IMMEDIATE IF(@@log_bin AND NOT @@log_bin_trust_function_creators, x'{harmless}', x'{own}')").into())
}
