//! Finds what keeps an ordinary server's database from being replicated, and says how to mend each.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io};

use crate::objection_to_database;
use crate::session::{CASCADES, NOT_THE_SERVERS, Session, is_users_table, one_row, quote, texts};

/// Each query gives the database and the name of the tables that have one problem.
const TABLE_PROBLEMS: [(&str, &str); 7] = [
    (
        "FROM information_schema.tables WHERE table_type <> 'VIEW' AND engine <> 'InnoDB'",
        "it is not an InnoDB table; convert it with ALTER TABLE ... ENGINE = InnoDB",
    ),
    (
        "FROM information_schema.tables WHERE table_type <> 'VIEW' AND engine IS NULL",
        "the server cannot open it; repair it or drop it",
    ),
    (
        "FROM information_schema.tables WHERE create_options LIKE '%DATA DIRECTORY%'",
        "it lies outside the data directory; copy it into a table without DATA DIRECTORY",
    ),
    (
        "FROM information_schema.columns WHERE generation_expression = 'ROW START' AND data_type = 'bigint'",
        "it is versioned by transaction IDs, which differ between members; version it by time",
    ),
    (
        "FROM information_schema.columns WHERE column_type LIKE '%mariadb-5.3%'",
        "it stores times in a format that `synod tail` cannot read; rewrite it with ALTER TABLE ... FORCE",
    ),
    (
        "FROM information_schema.tables WHERE table_name RLIKE '^synod_rehearsal_'",
        "such names are kept for Synod's own tables; rename it",
    ),
    (
        "FROM information_schema.columns WHERE column_name = 'FTS_DOC_ID'",
        "replicas would refuse an FTS_DOC_ID that commits after a higher one; rename that column with ALGORITHM = COPY",
    ),
];

/// Each query gives tables that cannot do without a primary key.
const NEED_A_KEY: [&str; 3] = [
    "FROM information_schema.columns WHERE extra LIKE '%VIRTUAL%'",
    "FROM information_schema.statistics WHERE index_type IN ('FULLTEXT', 'HASH', 'SPATIAL')",
    "FROM information_schema.tables WHERE table_type = 'SYSTEM VERSIONED'",
];
const NEEDS_KEY: &str = "it has no primary key, which it needs for a virtual column, system versioning, \
    a FULLTEXT or SPATIAL index, or a UNIQUE key that is hashed or WITHOUT OVERLAPS; add one, which may be an INVISIBLE column";

/// A range over more parts of an index than this crashes the server.
pub const MOST_KEY_PARTS: usize = 31;

/// What a data directory is tied to, with the value that members have.
const FIXED_SETTINGS: [(&str, &str); 2] = [("innodb_page_size", "16384"), ("lower_case_table_names", "0")];

/// What a server needs for a cluster to follow its binlog, and what to say if it lacks that.
const NEEDED_TO_FOLLOW: [(&str, &str); 7] = [
    ("@@log_bin", "log_bin is off; turn it on, which takes a restart"),
    (
        "@@GLOBAL.binlog_format = 'ROW'",
        "binlog_format is not ROW; set it, and have all clients connect again before the backup",
    ),
    ("@@GLOBAL.binlog_row_image = 'FULL'", "binlog_row_image is not FULL"),
    ("NOT @@log_bin_compress", "log_bin_compress is on"),
    ("NOT @@GLOBAL.binlog_alter_two_phase", "binlog_alter_two_phase is on"),
    ("NOT @@GLOBAL.wsrep_on", "it is a node of a cluster, whose other nodes would go on writing"),
    (
        "(SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'Slaves_running') = 0",
        "it is a replica, whose source would go on writing; adopt that instead",
    ),
];

const FILTERED: &str =
    "binlog_do_db or binlog_ignore_db keeps writes out of the binlog; remove it, which takes a restart";
const LACKS_PRIVILEGE: u32 = 1227;

/// Says what keeps a cluster from following this server.
pub fn obstacles_to_following(sql: &mut dyn Session) -> io::Result<Vec<&'static str>> {
    let answers = one_row::<7>(
        sql,
        &format!("SELECT {}", NEEDED_TO_FOLLOW.map(|it| format!("({}) + 0", it.0)).join(", ")),
    )?;
    let is_filtered = match sql.query("SHOW MASTER STATUS") {
        // An account that only checks may lack the privilege. One that cuts over has it.
        Err(error) if error.code == LACKS_PRIVILEGE => false,
        rows => {
            rows?.iter().flat_map(|row| row.iter().skip(2)).flatten().any(|databases| !databases.is_empty())
        }
    };
    let unmet = NEEDED_TO_FOLLOW.iter().zip(answers).filter(|(_, holds)| holds != "1").map(|(it, _)| it.1);
    Ok(unmet.chain(is_filtered.then_some(FILTERED)).collect())
}

/// What a check found.
#[derive(Debug)]
pub struct Eligibility {
    /// How many tables the session could see.
    pub tables: usize,
    /// What must be mended first, in order of subject.
    pub findings: Vec<Finding>,
}

/// One thing that cannot be replicated.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Finding {
    /// `database.table`, or the name of a database or of a setting.
    pub subject: String,
    /// Why not, and what to do.
    pub problem: String,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.subject, self.problem)
    }
}

/// Checks every table that the session may see. It reads definitions only, and takes no lock for long.
pub fn check_tables(sql: &mut dyn Session) -> io::Result<Eligibility> {
    let mut findings = Vec::new();
    let mut note =
        |subject: String, problem: &str| findings.push(Finding { subject, problem: problem.into() });
    let all = tables(sql, "FROM information_schema.tables WHERE table_type <> 'VIEW'")?;
    let sequences = tables(sql, "FROM information_schema.tables WHERE table_type = 'SEQUENCE'")?;
    // This also marks a unique key of columns that are NOT NULL, which the server takes for the primary key.
    let keyed = tables(sql, "FROM information_schema.columns WHERE column_key = 'PRI'")?;
    let mut needy = BTreeSet::new();
    for source in NEED_A_KEY {
        needy.extend(tables(sql, source)?);
    }
    for table in &all {
        if sequences.binary_search(table).is_ok() {
            let [database, name] = table.each_ref().map(|name| quote(name));
            let cached = format!("SELECT 1 FROM {database}.{name} WHERE cache_size > 0 AND increment <> 0");
            if !sql.query(&cached)?.is_empty() {
                note(table.join("."), "it is a cached sequence; change it with ALTER SEQUENCE ... NOCACHE");
            }
        } else if keyed.binary_search(table).is_err() {
            let [database, name] = table.each_ref().map(|name| quote(name));
            let definition = texts(sql, &format!("SHOW CREATE TABLE {database}.{name}"))?;
            if needy.contains(table) || definition.iter().any(|[_, text]| text.contains(" WITHOUT OVERLAPS)"))
            {
                note(table.join("."), NEEDS_KEY);
            }
        }
    }
    for (source, problem) in TABLE_PROBLEMS {
        tables(sql, source)?.iter().for_each(|table| note(table.join("."), problem));
    }
    let defaults = format!(
        "SELECT table_schema, table_name, column_default FROM information_schema.columns \
         WHERE column_default IS NOT NULL AND {}",
        is_users_table(sql)?
    );
    let defaults = texts(sql, &defaults)?;
    for [database, table, default] in &defaults {
        if let Some(problem) = objection_to_default(default) {
            note(format!("{database}.{table}"), problem);
        }
    }
    let hashed =
        tables(sql, "FROM information_schema.statistics WHERE index_type = 'HASH' AND non_unique = 0")?;
    for table in tables(sql, "FROM information_schema.tables WHERE create_options LIKE '%partitioned%'")? {
        if hashed.binary_search(&table).is_ok() {
            note(
                table.join("."),
                "the server checks a hashed UNIQUE key in only some of the partitions; use an ordinary key",
            );
        }
        let [database, name] = table.each_ref().map(|name| quote(name));
        let definition = texts(sql, &format!("SHOW CREATE TABLE {database}.{name}"))?;
        if definition.iter().any(|[_, text]| text.contains(" DATA DIRECTORY = '/")) {
            note(
                table.join("."),
                "a partition lies outside the data directory; copy it into a table without DATA DIRECTORY",
            );
        }
        if definition.iter().any(|[_, text]| begins_partitions_by_itself(text)) {
            note(
                table.join("."),
                "each member would begin a partition at another row; partition by INTERVAL, and without AUTO",
            );
        }
        if definition.iter().any(|[_, text]| text.contains(" WITHOUT OVERLAPS)")) {
            note(
                table.join("."),
                "replicas would misjudge its key WITHOUT OVERLAPS; use ALTER TABLE ... REMOVE PARTITIONING",
            );
        }
    }
    let versioned = tables(sql, "FROM information_schema.tables WHERE table_type = 'SYSTEM VERSIONED'")?;
    let keys = "SELECT constraint_schema AS table_schema, table_name FROM information_schema.referential_constraints";
    let virtual_keys = tables_with_virtual_keys(sql)?;
    let computed = format!(
        "SELECT table_schema, table_name, generation_expression FROM information_schema.columns \
         WHERE extra LIKE 'VIRTUAL%' AND {}",
        is_users_table(sql)?
    );
    for [table @ .., expression] in texts::<3>(sql, &computed)? {
        if outside_quotes(&expression).contains("default(")
            && virtual_keys.contains(&table)
            && defaults.iter().any(|[its @ .., default]| *its == table && !is_literal(default))
        {
            note(
                table.join("."),
                "DEFAULT() in a virtual column may not be constant here, so a key on it can show rows twice; \
                 write the value out, or make the column STORED",
            );
        }
    }
    for table in tables(sql, &format!("FROM ({keys} WHERE {CASCADES}) AS cascading WHERE TRUE"))? {
        if virtual_keys.contains(&table) {
            note(
                table.join("."),
                "a cascade into an index on a virtual column, or a hashed key, can crash the server; \
                 make the column STORED, use an ordinary key, or do without the cascade",
            );
        }
        if versioned.binary_search(&table).is_ok() {
            note(
                table.join("."),
                "each member would keep another history of it; version it without cascades",
            );
        }
    }
    for table in tables(sql, "FROM information_schema.statistics WHERE index_type = 'FULLTEXT'")? {
        if versioned.binary_search(&table).is_ok() {
            note(
                table.join("."),
                "a FULLTEXT index on a system-versioned table can crash the replicas; keep the text in a table of its own",
            );
        }
    }
    for table in tables_with_cleared_texts(sql)? {
        note(
            table.join("."),
            "a foreign key's SET NULL would take rows out of its FULLTEXT indexes; do without that action, or keep its column out of them",
        );
    }
    for table in tables_with_cut_nopad_chars(sql)? {
        note(
            table.join("."),
            "an index on a prefix of a CHAR in a NOPAD collation misses rows; use VARCHAR, or index the whole column",
        );
    }
    for table in tables_with_wide_keys(sql)? {
        note(
            table.join("."),
            "a search in an index of 32 columns, counting the primary key's, crashes the server; use fewer",
        );
    }
    for [database, child, key] in unfit_keys(sql, &all)? {
        let problem =
            format!("its foreign key {key} does not fit its parent's columns or indexes; drop that key");
        note(format!("{database}.{child}"), &problem);
    }
    for [database] in texts(sql, "SHOW DATABASES")? {
        if let Some(why) = objection_to_database(&database) {
            note(database, &format!("{why}; move its tables, and drop it"));
        }
    }
    for (setting, wanted) in FIXED_SETTINGS {
        if texts(sql, &format!("SELECT @@{setting}"))? != [[wanted]] {
            note(setting.into(), &format!("it is not {wanted}; move the data with mariadb-dump instead"));
        }
    }
    if texts(sql, "SELECT @@innodb_data_file_path RLIKE '^ibdata1:[^;]*$'")? != [["1"]] {
        note(
            "innodb_data_file_path".into(),
            "it names other files than ibdata1; move the data with mariadb-dump instead",
        );
    }
    findings.sort();
    findings.dedup();
    Ok(Eligibility { tables: all.len(), findings })
}

/// What an expression, as the server prints it, has outside its quotes.
fn outside_quotes(printed: &str) -> String {
    let (mut bare, mut quote, mut characters) = (String::new(), None, printed.chars());
    while let Some(character) = characters.next() {
        match quote {
            None if "'`\"".contains(character) => quote = Some(character),
            None => bare.push(character),
            Some('\'') if character == '\\' => drop(characters.next()),
            Some(_) => drop(quote.take_if(|it| *it == character)),
        }
    }
    bare
}

/// The server prints a name in backquotes, a call with brackets, and a variable with an `@`.
fn is_literal(default: &str) -> bool {
    !default.starts_with('`') && !outside_quotes(default).contains(['(', '@'])
}

/// Judges a default, as the server prints it.
fn objection_to_default(printed: &str) -> Option<&'static str> {
    let bare = outside_quotes(printed);
    if ["nextval(", "lastval(", "setval("].iter().any(|call| bare.contains(call)) {
        Some(
            "a default from a sequence can corrupt the server's memory; drop it, and name NEXTVAL() in a trigger",
        )
    } else if bare.replace("@@", "").contains('@') {
        Some(
            "a default from a user variable can crash the server; drop it, and name the variable in a trigger",
        )
    } else {
        None
    }
}

/// The server prints this clause on a line of its own.
fn begins_partitions_by_itself(definition: &str) -> bool {
    let clauses = definition.lines().filter(|line| line.starts_with(" PARTITION BY SYSTEM_TIME"));
    clauses.flat_map(str::split_whitespace).any(|word| word == "LIMIT" || word == "AUTO")
}

/// The tables in which a foreign key can set a column of a `FULLTEXT` index to `NULL`.
fn tables_with_cleared_texts(sql: &mut dyn Session) -> io::Result<Vec<[String; 2]>> {
    let clearing = "SELECT constraint_schema, table_name, constraint_name FROM information_schema.referential_constraints
        WHERE 'SET NULL' IN (update_rule, delete_rule)";
    let columns = "SELECT table_schema, table_name, constraint_name, LOWER(column_name) FROM information_schema.key_column_usage
        WHERE referenced_table_name IS NOT NULL";
    let indexed = "SELECT table_schema, table_name, LOWER(column_name) FROM information_schema.statistics
        WHERE index_type = 'FULLTEXT'";
    let (clearing, indexed) = (texts::<3>(sql, clearing)?, texts::<3>(sql, indexed)?);
    let cleared = texts::<4>(sql, columns)?.into_iter().filter(|[database, table, key, column]| {
        let lists =
            |list: &[[String; 3]], last| list.iter().any(|it| it.each_ref() == [database, table, last]);
        lists(&clearing, key) && lists(&indexed, column)
    });
    Ok(cleared.map(|[database, table, ..]| [database, table]).collect())
}

/// InnoDB ends each index with the rest of the primary key.
fn tables_with_wide_keys(sql: &mut dyn Session) -> io::Result<BTreeSet<[String; 2]>> {
    let parts = format!(
        "SELECT table_schema, table_name, index_name, column_name, sub_part FROM information_schema.statistics
         WHERE index_type = 'BTREE' AND table_schema {NOT_THE_SERVERS}"
    );
    let mut tables = BTreeMap::<[String; 2], BTreeMap<String, BTreeSet<[String; 2]>>>::new();
    for [database, table, key, part @ ..] in texts::<5>(sql, &parts)? {
        tables.entry([database, table]).or_default().entry(key).or_default().insert(part);
    }
    tables.retain(|_, keys| {
        let primary = keys.get("PRIMARY").cloned().unwrap_or_default();
        keys.values().any(|parts| parts.union(&primary).count() > MOST_KEY_PARTS)
    });
    Ok(tables.into_keys().collect())
}

/// The tables that have an index on a prefix of a `CHAR` in a `NOPAD` collation.
fn tables_with_cut_nopad_chars(sql: &mut dyn Session) -> io::Result<Vec<[String; 2]>> {
    let chars = "data_type = 'char' AND collation_name LIKE '%nopad%'";
    let mut found = tables_with_indexed(sql, chars, "sub_part IS NOT NULL AND index_type = 'BTREE'")?;
    found.dedup();
    Ok(found)
}

/// The tables that have an index on a virtual column, as a hashed key is.
fn tables_with_virtual_keys(sql: &mut dyn Session) -> io::Result<Vec<[String; 2]>> {
    let mut found = tables(sql, "FROM information_schema.statistics WHERE index_type = 'HASH'")?;
    found.extend(tables_with_indexed(sql, "extra LIKE 'VIRTUAL%'", "TRUE")?);
    Ok(found)
}

/// The table of each column that meets the condition `column`, and is such a `part` of an index.
fn tables_with_indexed(sql: &mut dyn Session, column: &str, part: &str) -> io::Result<Vec<[String; 2]>> {
    let is_users_table = is_users_table(sql)?;
    let columns = |source: &str| {
        format!(
            "SELECT table_schema, table_name, column_name FROM information_schema.{source} AND {is_users_table}"
        )
    };
    let chosen: Vec<[String; 3]> = texts(sql, &columns(&format!("columns WHERE {column}")))?;
    let indexed: Vec<[String; 3]> = texts(sql, &columns(&format!("statistics WHERE {part}")))?;
    Ok(chosen
        .into_iter()
        .filter(|it| indexed.contains(it))
        .map(|[database, name, _]| [database, name])
        .collect())
}

/// The database, the table and the name of each foreign key for which InnoDB has found no index in a parent that exists.
fn unfit_keys(sql: &mut dyn Session, all: &[[String; 2]]) -> io::Result<Vec<[String; 3]>> {
    let unlinked = "SELECT constraint_schema, table_name, constraint_name, unique_constraint_schema, referenced_table_name
        FROM information_schema.referential_constraints WHERE unique_constraint_name IS NULL";
    let mut unfit = Vec::new();
    for [database, child, key, parent @ ..] in texts::<5>(sql, unlinked)? {
        if all.binary_search(&parent).is_ok() {
            unfit.push([database, child, key]);
        }
    }
    Ok(unfit)
}

/// The users' tables that `source` names, sorted. Names that differ only in case are different tables, which
/// SQL's `DISTINCT` would merge.
fn tables(sql: &mut dyn Session, source: &str) -> io::Result<Vec<[String; 2]>> {
    let is_users_table = is_users_table(sql)?;
    let mut tables = texts(sql, &format!("SELECT table_schema, table_name {source} AND {is_users_table}"))?;
    tables.sort();
    tables.dedup();
    Ok(tables)
}
