//! Keeps the way back from reopening an old server that has not applied what the cluster has sent it.
//!
//! SQL cannot read `SHOW SLAVE STATUS`. So running replication is judged by its threads, and stopped replication by the two files
//! in which the server notes its places. A start discards the relay log and any error, and makes both places alike. So they count
//! only if the relay log has since got past its first file, as it does on reaching the cluster. Otherwise nothing is left to
//! discard, and replication is started to hear from the cluster itself that it has sent everything.

use synod_binlog::way_back::CLOSED;

/// A session that has run this is not held to anything.
pub const WAIVE: &str = "SET @accept_loss = TRUE";

const THREADS: &str = "FROM information_schema.processlist WHERE user = 'system user'";

/// Whether the server has a source without a name.
const HAS_SOURCE: &str = "(SELECT variable_value + 0 > 0 FROM information_schema.global_status
    WHERE variable_name = 'SLAVE_HEARTBEAT_PERIOD')";

/// How often the cluster has said, since the source was last set, that it has sent everything.
const HEARTBEATS: &str = "(SELECT variable_value + 0 FROM information_schema.global_status
    WHERE variable_name = 'SLAVE_RECEIVED_HEARTBEATS')";

/// A statement that lets replication apply what it has received, and fails unless that has surely been done. It has no `"`.
pub fn demand() -> String {
    // A start has discarded the relay log, and with it any error. Only the cluster can make up for that.
    let has_failed = format!(
        "(SELECT IFNULL(SUM(command = 'Slave_IO' AND NOT state <=> 'Connecting to master') <> SUM(command = 'Slave_SQL')
    OR SUM(command = 'Slave_IO') > SUM(command = 'Slave_SQL'), 0) {THREADS})"
    );
    let is_applying = format!(
        "EXISTS (SELECT 1 {THREADS} AND command IN ('Slave_SQL', 'Slave_worker')
    AND NOT (IFNULL(state, '') RLIKE '^(Slave has read all relay log|Waiting for work from SQL thread)'))"
    );
    let files = [
        read_lines("'master.info'", "@line, @received_file, @received"),
        read_lines("@@relay_log_info_file", "@line, @relay_file, @relay_place, @applied_file, @applied"),
        read_lines("'multi-master.info'", "@named_source"),
    ]
    .join("\n    ");
    let apply = format!("WHILE NOT {has_failed} AND {is_applying} DO DO SLEEP(0.05); END WHILE");
    // The closing has stored its own GTID last, and no reset removes a later one.
    let has_followed = format!(
        "IFNULL((SELECT CONCAT_WS('-', domain_id, server_id, seq_no) <> '{CLOSED}'
    FROM mysql.gtid_slave_pos ORDER BY sub_id DESC LIMIT 1), TRUE)"
    );
    let ask_the_cluster = format!(
        "BEGIN DECLARE turns INT DEFAULT 0; DECLARE EXIT HANDLER FOR SQLEXCEPTION DO 0; SET @lacks = TRUE;
    CHANGE MASTER TO MASTER_HEARTBEAT_PERIOD = 1; START SLAVE;
    WHILE {HEARTBEATS} = 0 AND turns < 200 DO SET turns = turns + 1 + SLEEP(0.05); END WHILE;
    IF {HEARTBEATS} > 0 THEN {apply}; SET @lacks = {has_failed}; END IF; END"
    );
    format!(
        "BEGIN NOT ATOMIC IF @accept_loss IS NULL AND FIND_IN_SET('{CLOSED}', @@gtid_slave_pos) THEN
    {apply};
    SET @lacks = {has_failed}, @received = NULL, @applied = NULL, @named_source = NULL;
    IF NOT EXISTS (SELECT 1 {THREADS} AND command = 'Slave_SQL') THEN
    BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION DO 0;
    CREATE OR REPLACE TEMPORARY TABLE mysql.synod_lines (line INT);
    {files} END;
    SET @lacks = @lacks OR @named_source IS NOT NULL
    OR IFNULL((@received_file, @received) <> (@applied_file, @applied), {HAS_SOURCE} OR {has_followed});
    IF NOT @lacks AND (@received + @applied) IS NOT NULL AND (@relay_file LIKE '%.000001' OR @relay_place = '4') THEN
    {ask_the_cluster}; END IF; END IF;
    IF @lacks THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT =
    'this server may lack commits of the cluster. Let its replication catch up and run on, or begin with {WAIVE}';
    END IF; END IF; END"
    )
}

/// A statement that sets the `variables` to the first lines of a file, if that can be read.
fn read_lines(file: &str, variables: &str) -> String {
    format!(
        "EXECUTE IMMEDIATE CONCAT('LOAD DATA INFILE ', QUOTE(IF({file} LIKE '/%', {file}, CONCAT(@@datadir, {file}))),
    ' IGNORE INTO TABLE mysql.synod_lines FIELDS TERMINATED BY 0x0a LINES TERMINATED BY 0x00 ({variables})');"
    )
}
