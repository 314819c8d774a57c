//! What drivers, pools and people at a prompt send besides their work.

use crate::support::Server;

const OK: &str = "changed 0";

#[tokio::test]
async fn settings_that_ask_for_what_the_store_does_are_taken() {
    let server = Server::start().await;
    let script = [
        ("SET NAMES 'utf8mb4' COLLATE 'utf8mb4_general_ci'", OK),
        ("/*!40101 SET character_set_results = NULL */", OK),
        (
            "set autocommit=1, session_track_schema=1, sql_mode = concat(@@sql_mode,',STRICT_TRANS_TABLES')",
            OK,
        ),
        ("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE", OK),
        ("SET @@session.time_zone := '+00:00'; SELECT @@time_zone, @@GLOBAL.time_zone", "+00:00 SYSTEM"),
        ("SET sql_select_limit = 1; SELECT id FROM accounts", "1"),
        ("SET sql_select_limit = DEFAULT; SELECT id FROM accounts", "1, 2, 3"),
        ("select @@version_comment, @@read_only, synod_role() limit 1", "Synod 0 primary"),
        ("/* ping */", OK),
        ("", "error 1065"),
    ];
    server.client().await.expect(&script).await;
}

#[tokio::test]
async fn settings_that_ask_for_anything_else_fail_and_take_the_others_with_them() {
    let server = Server::start().await;
    let script = [
        ("SET synod_wait_ms = 1, sql_mode = 'ANSI_QUOTES'", "error 1235"),
        ("SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE", "error 1235"),
        ("SET sql_mode = (SELECT '' FROM accounts)", "error 1235"),
        ("SET sql_mode = (SELECT 'PIPES_AS_CONCAT'); SELECT 'a' || 'b'", "error 1235"),
        ("SET NAMES latin1", "error 1235"),
        ("SET GLOBAL autocommit = 0", "error 1235"),
        ("SET read_only = 1", "error 1238"),
        ("SET synod_wait_ms = -1", "error 1231"),
        ("SET synod_read = 'nearest'", "error 1231"),
        ("SET nothing = 1", "error 1193"),
        ("SHOW WARNINGS", "Error 1193 Unknown system variable 'nothing'"),
        ("SELECT @@synod_wait_ms", "5000"),
        ("SHOW WARNINGS", ""),
    ];
    server.client().await.expect(&script).await;
}

#[tokio::test]
async fn the_schema_and_the_variables_can_be_looked_at() {
    let server = Server::start().await;
    let create = "CREATE TABLE `a``b` (`key` CHAR(2) DEFAULT 'x' NOT NULL COMMENT 'c', value DECIMAL(5,2) DEFAULT -1,
                  CONSTRAINT pk PRIMARY KEY (`KEY`)) /*! ENGINE = innodb */ DEFAULT CHARSET=utf8mb4 COLLATE utf8mb4_bin";
    let script = [
        (create, OK),
        ("DESCRIBE bank.`a``b`", "key char(2) NO PRI x , value decimal(5,2) YES  -1.00 "),
        ("SHOW DATABASES", "bank"),
        ("SHOW FULL TABLES FROM bank LIKE 'a_c%s'", "accounts BASE TABLE"),
        ("SHOW VARIABLES LIKE 'SYNOD\\_%'", "synod_min_position 0, synod_read latest, synod_wait_ms 5000"),
        (
            "SHOW VARIABLES WHERE Variable_name IN ('autocommit', 'x') OR Variable_name = 'license'",
            "autocommit ON, license MIT",
        ),
        ("DROP TABLE accounts, nothing", "error 1051"),
        ("DROP TABLE IF EXISTS accounts, nothing; SHOW TABLES", "a`b"),
        ("DROP DATABASE bank; SHOW TABLES", "error 1046"),
    ];
    server.client().await.expect(&script).await;
}

#[tokio::test]
async fn headings_are_aliases_names_or_the_text_as_written() {
    let server = Server::start().await;
    let mut client = server.client().await;
    client.ok("SELECT a.*, ID, a.balance, id  + 1, 'text', 2 AS two, 3 'three' FROM accounts a").await;
    assert_eq!(
        client.answers.headings,
        ["id", "balance", "ID", "balance", "id  + 1", "text", "two", "three"]
    );
}
