//! Lets a server start with a named `default_time_zone` that its rows do not have yet, as when they are rebuilt from the log.
//!
//! The server reads that zone once as it starts, and keeps it in memory. So the machine's own copy is *lent* to the zone tables
//! before the start, and taken back by the first statements. The log is then applied in the right zone, to tables that are as
//! empty as they were on the primary.

/// Where the machine has its zones.
pub(crate) const FOLDER: &str = "/usr/share/zoneinfo";

/// The file in the store's folder that names the zone which may be lent.
pub(crate) const PERMIT: &str = "lent-time-zone";

const TABLES: [&str; 4] =
    ["time_zone_name", "time_zone", "time_zone_transition", "time_zone_transition_type"];

/// The zone that these options name, unless it is `SYSTEM` or an offset.
pub(crate) fn named_in(options: &[String]) -> Option<String> {
    // The server also takes the beginning of an option's name.
    let is_it = |name: &str| name.replace('-', "_").trim_start_matches("loose_").starts_with("default_ti");
    let (_, zone) = options.iter().filter_map(|it| it.split_once('=')).rfind(|(name, _)| is_it(name))?;
    let is_name = zone.starts_with(char::is_alphabetic)
        && zone.chars().all(|it| it.is_ascii_alphanumeric() || "/_+-".contains(it));
    (is_name && !zone.eq_ignore_ascii_case("SYSTEM")).then(|| zone.into())
}

/// A statement that fails unless the rows have `zone` as their own. A lent one has the ID 0, which the server never gives.
pub(crate) fn check_script(zone: &str) -> String {
    format!(
        "IF NOT EXISTS (SELECT 1 FROM time_zone_name WHERE Name = '{zone}' AND Time_zone_id > 0) THEN SIGNAL SQLSTATE '45000'; END IF;\n"
    )
}

/// Lends the zone for which `mariadb-tzinfo-to-sql` has `printed` its statements.
pub(crate) fn lending_script(printed: &str) -> String {
    let inserts = printed.split(";\n").filter(|it| it.starts_with("INSERT INTO time_zone_"));
    format!(
        "{}SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO', @time_zone_id = 0;\nINSERT INTO time_zone VALUES (0, 'N');\n{}",
        taking_back_script(),
        String::from_iter(inserts.map(|it| it.replace('\n', " ") + ";\n"))
    )
}

/// Takes back whichever zone was lent.
pub(crate) fn taking_back_script() -> String {
    TABLES.map(|table| format!("DELETE FROM mysql.{table} WHERE Time_zone_id = 0;\n")).concat()
}
