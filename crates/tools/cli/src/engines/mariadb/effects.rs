//! Reads from a schema change's statement what it does to which tables. The server has accepted it, so it is well formed.

use serde_json::Value as Json;
use synod_mariadb_record::Record;
use synod_mariadb_server::{Changes, tokens};

use crate::engines::Effect::{self, Alters, Divides, Drops, Empties, Refers, Renames, Replaces, Uses};

/// What `ALTER TABLE` can add, drop or rename without changing what a row means.
const KEYS: &str = "check constraint foreign fulltext index key primary spatial unique";
/// The first words of its other clauses of that kind. `ALTER` sets a default, and a logged row has all of its values.
const OPTIONS: &str = "algorithm alter auto_increment avg_row_length char character charset checksum collate comment \
    default delay_key_write disable enable encrypted encryption_key_id engine force key_block_size lock max_rows min_rows \
    pack_keys page_checksum page_compressed page_compression_level row_format stats_auto_recalc stats_persistent \
    stats_sample_pages table_checksum transactional";
/// What it can do to a partition without removing a row.
const DIVISIONS: &str = "add coalesce reorganize";
/// The first of these in a `CREATE`, an `ALTER` or a `DROP` says what it is about.
const OBJECTS: &str = "database event function index package procedure role schema sequence server table tables \
    temporary trigger user view";

/// `schema` is as `synod tail` prints it. See [`Driver::effects`](crate::engines::Driver::effects).
pub fn of(schema: &Json, next: Option<&[u8]>) -> Vec<Effect> {
    let Some((database, sql)) = schema["database"].as_str().zip(text_of(&schema["sql"])) else {
        return Vec::new();
    };
    let has_kept_definitions = match next.map(Record::decode) {
        Some(Ok(Record::SchemaResult { is_void: true, .. })) => return Vec::new(),
        Some(Ok(Record::SchemaResult { digest, .. })) => digest.is_some_and(Changes::are_none_in),
        _ => false,
    };
    let words = words(&sql);
    let mut reader = Reader { database, rest: &words, is_conditional: false };
    let effects = reader.statement();
    if reader.is_conditional && has_kept_definitions { Vec::new() } else { effects }
}

/// A statement that is printed as bytes still has its keywords, and most names, in ASCII.
fn text_of(sql: &Json) -> Option<String> {
    let Some(digits) = sql["hex"].as_str() else { return sql.as_str().map(String::from) };
    let bytes = (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok());
    Some(String::from_utf8_lossy(&bytes.collect::<Option<Vec<u8>>>()?).into())
}

/// The tokens, with each dot apart, and with a name whole even if it has a doubled quote.
fn words(sql: &str) -> Vec<String> {
    let (mut words, mut end) = (Vec::<String>::new(), std::ptr::null());
    for token in tokens(sql.as_bytes()) {
        let text = String::from_utf8_lossy(token);
        match (token[0], words.last_mut()) {
            (quote @ (b'`' | b'"'), Some(last)) if token.as_ptr() == end && last.as_bytes()[0] == quote => {
                last.push_str(&text)
            }
            (b'.', _) if token.len() > 1 => words.extend([".".into(), text[1..].into()]),
            _ => words.push(text.into()),
        }
        end = token.as_ptr_range().end;
    }
    words
}

struct Reader<'a> {
    database: &'a str,
    rest: &'a [String],
    /// Whether it has passed an `IF EXISTS` or an `IF NOT EXISTS` of a `CREATE` or a `DROP`.
    is_conditional: bool,
}

impl Reader<'_> {
    fn statement(&mut self) -> Vec<Effect> {
        if self.take("set") && self.take("statement") {
            self.pass("for");
        }
        let verb = self.word().to_lowercase();
        if verb == "truncate" {
            self.take("table");
            return vec![Empties(self.table())];
        }
        self.seek(OBJECTS);
        let object = self.word().to_lowercase();
        self.is_conditional = self.take("if") && self.pass("exists") && matches!(&*verb, "create" | "drop");
        match (&*verb, &*object) {
            ("create", "database" | "schema") => vec![Replaces(self.word() + ".")],
            ("drop", "database" | "schema") => vec![Drops(self.word() + ".")],
            ("create", "table" | "sequence") => {
                let mut effects = vec![Replaces(self.table())];
                self.take("(");
                if self.take("like") {
                    effects.push(Uses(self.table()));
                }
                while self.pass("references") {
                    effects.push(self.reference());
                }
                effects
            }
            ("drop", "table" | "tables" | "sequence") => self.list(|it| Drops(it.table())),
            ("rename", "table" | "tables") => self.list(|it| {
                let from = it.table();
                it.pass("to");
                Renames(from, it.table())
            }),
            ("alter", "table") => self.alteration(),
            ("alter", "sequence") => vec![Uses(self.table())],
            ("create" | "drop", "index" | "trigger") if self.pass("on") => vec![Uses(self.table())],
            _ => Vec::new(),
        }
    }

    fn alteration(&mut self) -> Vec<Effect> {
        let table = self.table();
        if !self.take("nowait") && self.take("wait") {
            self.word();
        }
        let mut effects = vec![Uses(table.clone())];
        while !self.rest.is_empty() {
            let next = Reader { rest: &self.rest[1..], ..*self };
            if self.is_at("partition remove") || (self.is_at(DIVISIONS) && next.is_at("partition")) {
                effects.push(Divides(table));
                break;
            }
            let renames = self.take("rename");
            let mut keeps_rows =
                if renames || self.take("add drop") { self.take(KEYS) } else { self.take(OPTIONS) };
            if renames && !keeps_rows && !self.take("column") {
                self.take("to as =");
                effects.push(Renames(table.clone(), self.table()));
                keeps_rows = true;
            }
            while self.take("column if not exists") {}
            let is_list = self.is_at("(");
            let (mut depth, mut words) = (0, Vec::new());
            while !(self.rest.is_empty() || depth == 0 && self.take(",")) {
                if self.take("references") {
                    effects.push(self.reference());
                } else if self.take("with") {
                    // `WITH SYSTEM VERSIONING` adds columns, and may follow an option without a comma.
                    keeps_rows &= !self.take("system");
                } else if self.take("table") {
                    // A partition changes places with that table.
                    effects.extend([Replaces(self.table()), Replaces(table.clone())]);
                } else {
                    depth += i32::from(self.is_at("(")) - i32::from(self.is_at(")"));
                    let is_column = is_list && depth == 1 && self.take("( ,");
                    words.extend(Some(self.word().to_lowercase()).filter(|_| depth == 0 || is_column));
                }
            }
            if matches!(&words[..], [_, _, .., last, _] if last == "after") {
                words.truncate(words.len() - 2);
            }
            if !keeps_rows {
                effects.push(Alters(table.clone(), words));
            }
        }
        effects
    }

    /// Takes what follows `REFERENCES`.
    fn reference(&mut self) -> Effect {
        let (table, mut columns) = (self.table(), Vec::new());
        if self.take("(") {
            columns = self.list(|it| it.word().to_lowercase());
            self.pass(")");
        }
        Refers(table, columns)
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> T) -> Vec<T> {
        let mut items = vec![item(self)];
        while self.take(",") {
            items.push(item(self));
        }
        items
    }

    fn table(&mut self) -> String {
        self.take(".");
        let first = self.word();
        if self.take(".") { format!("{first}.{}", self.word()) } else { format!("{}.{first}", self.database) }
    }

    /// Takes the next word, and gives it without its quotes.
    fn word(&mut self) -> String {
        let word = self.rest.split_off_first().map_or("", String::as_str);
        let unquoted = |quote| {
            Some(word.strip_prefix(quote)?.strip_suffix(quote)?.replace(&str::repeat(quote, 2), quote))
        };
        ["`", "\""].into_iter().find_map(unquoted).unwrap_or_else(|| word.into())
    }

    fn is_at(&self, keywords: &str) -> bool {
        self.rest.first().is_some_and(|word| keywords.split(' ').any(|it| word.eq_ignore_ascii_case(it)))
    }

    /// Takes the next word if it is one of `keywords`.
    fn take(&mut self, keywords: &str) -> bool {
        self.is_at(keywords) && self.rest.split_off_first().is_some()
    }

    fn seek(&mut self, keywords: &str) {
        while !self.is_at(keywords) && self.rest.split_off_first().is_some() {}
    }

    /// Takes all up to and including the first of `keywords`, and says whether there was one.
    fn pass(&mut self, keywords: &str) -> bool {
        self.seek(keywords);
        self.take(keywords)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_bears_on_its_own_tables_however_it_is_spelled() {
        for (sql, expected) in [
            ("ALTER TABLE t ADD account INT", "Uses(d.t) Alters(d.t, [account, int])"),
            (
                "ALTER TABLE t ADD COLUMN IF NOT EXISTS (a DECIMAL(9, 2), `B` INT CHECK (id > 0)), DROP c",
                "Uses(d.t) Alters(d.t, [a, b, )]) Alters(d.t, [c])",
            ),
            ("ALTER TABLE t DEFAULT CHARSET = utf8mb4, PAGE_COMPRESSED = 1", "Uses(d.t)"),
            ("alter online table if exists `e`.`a``b` wait 1 drop `key`", "Uses(e.a`b) Alters(e.a`b, [key])"),
            ("ALTER TABLE t ADD UNIQUE (a, b), DROP KEY k, RENAME INDEX i TO j, LOCK = NONE", "Uses(d.t)"),
            ("ALTER TABLE t ADD KEY (a), RENAME COLUMN a TO b", "Uses(d.t) Alters(d.t, [a, to, b])"),
            ("ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES e . u (a)", "Uses(d.t) Refers(e.u, [a])"),
            ("ALTER TABLE t RENAME TO e.table", "Uses(d.t) Renames(d.t, e.table)"),
            (
                "ALTER TABLE t EXCHANGE PARTITION p WITH TABLE u",
                "Uses(d.t) Replaces(d.u) Replaces(d.t) Alters(d.t, [exchange, partition, p])",
            ),
            ("ALTER TABLE t ADD PARTITION (PARTITION b VALUES IN (1, 2))", "Uses(d.t) Divides(d.t)"),
            ("ALTER TABLE t REORGANIZE PARTITION a, b INTO (PARTITION c DEFAULT)", "Uses(d.t) Divides(d.t)"),
            ("ALTER TABLE t DROP PARTITION a", "Uses(d.t) Alters(d.t, [partition, a])"),
            ("ALTER TABLE t ADD partitioning INT", "Uses(d.t) Alters(d.t, [partitioning, int])"),
            ("SET STATEMENT lock_wait_timeout = 1 FOR /* u */ TRUNCATE \"t\"", "Empties(d.t)"),
            ("RENAME TABLE a NOWAIT TO b, e.c TO a", "Renames(d.a, d.b) Renames(e.c, d.a)"),
            ("CREATE OR REPLACE TABLE t (LIKE u)", "Replaces(d.t) Uses(d.u)"),
            ("/*!40000 DROP TABLE IF EXISTS a, b */", "Drops(d.a) Drops(d.b)"),
            ("CREATE UNIQUE INDEX i ON t (a)", "Uses(d.t)"),
            ("DROP SCHEMA e", "Drops(e.)"),
            ("CREATE PROCEDURE p() DROP TABLE t", ""),
            ("GRANT DROP ON TABLE t TO u", ""),
        ] {
            let effects = of(&serde_json::json!({ "database": "d", "sql": sql }), None);
            let shown = Vec::from_iter(effects.iter().map(|it| format!("{it:?}").replace('"', "")));
            assert_eq!(shown.join(" "), expected, "{sql}");
        }
    }
}
