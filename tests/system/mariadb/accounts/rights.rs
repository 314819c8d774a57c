//! Replicas run a schema change with every privilege. So only what the primary has checked may get there.

use synod_config::{Access, User};
use synod_mysql_protocol::client::{Connection, Options};

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, mariadb};
use crate::operations::backup::Place;
use crate::support::{Cluster, DATABASE};

const HARMLESS: &str = "CREATE DATABASE IF NOT EXISTS synod";

/// Two members, whose one applier takes every record, with a user named `reader`.
async fn start() -> Cluster {
    let cluster = mariadb(2).set("store.threads=1").create();
    for member in cluster.members() {
        let reader = User { access: Access::ReadOnly, ..User::new("reader", "secret") };
        cluster.edit(member, |config| config.users.push(reader));
    }
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write(&format!("CREATE DATABASE IF NOT EXISTS {DATABASE}")).await;
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v INT)").await;
    cluster.wait_until_settled().await;
    cluster
}

fn login(cluster: &Cluster, user: &str) -> Options {
    Options { user: user.into(), password: "secret".into(), ..cluster.router_options() }
}

/// Sends `request` in a new session. It must end in `error`, and log nothing.
pub async fn assert_refused(cluster: &Cluster, options: &Options, request: &str, error: u16) {
    let position = async || ask(&mut cluster.connect_primary().await, "SELECT synod_position()").await;
    let before = position().await;
    let answer = Connection::open(options).await.unwrap().query(request).await;
    assert_eq!(answer.as_ref().err().and_then(|it| it.code()), Some(error), "{request}: {answer:?}");
    assert_eq!(position().await, before, "{request} is in the log");
}

pub async fn assert_members_agree(cluster: &Cluster) {
    cluster.write("INSERT IGNORE INTO t (id) VALUES (1)").await;
    cluster.wait_until_settled().await;
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn no_comment_hides_a_statement_from_the_primary() {
    let cluster = start().await;
    let grant = "GRANT ALL ON *.* TO synod WITH GRANT OPTION";
    for request in [
        &format!("SET STATEMENT long_query_time = /*!099997e0 FOR {HARMLESS} # */ 99 FOR {grant} /*\n */"),
        &format!("/*!99997 {HARMLESS} */"),
        "CREATE TABLE w (id INT KEY, v INT DEFAULT /*!099997 */)",
        // A replica of an earlier release of 10.11 would skip this.
        "CREATE TABLE w (id INT KEY /*!101101 , v INT */)",
        "CREATE TABLE w (id INT KEY /*M!101101 , v INT */)",
    ] {
        assert_refused(&cluster, &cluster.router_options(), request, 1235).await;
    }
    // The server blanks the mark of a comment that it skips, and of one within that.
    for request in [
        "/*M!999999\\- enable the sandbox mode */ CREATE DATABASE /*!32312 IF NOT EXISTS*/ `d`
         /*!40100 DEFAULT CHARACTER SET utf8mb4 */ /*!80016 DEFAULT ENCRYPTION='N' */",
        "CREATE TABLE a (id INT KEY, b TEXT /*M!100301 COMPRESSED*/, c INT /*!80023 INVISIBLE */)",
        "/*!50001 CREATE ALGORITHM=UNDEFINED */ /*!50013 SQL SECURITY DEFINER */
         /*!50001 VIEW v AS SELECT 1 AS one */ /*!80000 unknown */",
        "/*!50003 CREATE*/ /*!50003 TRIGGER g BEFORE INSERT ON a FOR EACH ROW SET NEW.c = 1 */",
        "CREATE PROCEDURE p() CREATE TABLE b (id INT KEY /*!80023 INVISIBLE */); CALL p()",
        "PREPARE s FROM 'CREATE TABLE c (id INT KEY /*!80023 INVISIBLE */)'; EXECUTE s",
        &format!("/*!80000 /* */ {grant} # */\n {HARMLESS}"),
    ] {
        cluster.write(request).await;
    }
    assert_members_agree(&cluster).await;
}

/// The server logs a view or a stored program without the marks of its comments, so that two dashes can meet.
#[tokio::test]
async fn no_text_becomes_sql_as_the_server_drops_a_comment() {
    let cluster = start().await;
    let hidden = "'\n + (SELECT COUNT(*) FROM mysql.global_priv) # '\n";
    for request in [
        format!("CREATE VIEW v AS SELECT 1 -/*!*/- {hidden} AS a"),
        format!("CREATE VIEW v AS SELECT 1 --/*M!100000 {hidden} */ AS a"),
        format!("CREATE VIEW v AS SELECT 1 -/*!80000 skipped */- {hidden} AS a"),
        format!("EXECUTE IMMEDIATE \"CREATE VIEW v AS SELECT 1 -/*M!999999*/- {hidden} AS a\""),
        format!("CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1 /*! -*/- {hidden}"),
        format!("CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1 -/*!*/- {hidden}"),
        "CREATE VIEW v AS SELECT 'a'/*!*/'b' AS a".into(),
        "CREATE PROCEDURE p() DO now/*!*/()".into(),
    ] {
        assert_refused(&cluster, &cluster.router_options(), &request, 1235).await;
    }
    for request in [
        "CREATE TABLE a (id INT/*!50000 NOT NULL*/KEY)",
        "CREATE VIEW v AS SELECT /*!40001 DISTINCT*/ 1 -/* plain */- 2 AS a, ABS(/*!80000 1 + */1) AS b, '-/*!*/-' AS c",
        "/*!50106 CREATE*/ /*!50117 DEFINER=`synod`@`%`*/ /*!50106 EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1 */",
    ] {
        cluster.write(request).await;
    }
    assert_members_agree(&cluster).await;
}

/// Each session would parse a comment where a replica finds the rest of the statement.
#[tokio::test]
async fn no_block_hides_a_statement_by_changing_its_dialect() {
    let cluster = start().await;
    let change = "ALTER TABLE t COMMENT 'a\\' # ', RENAME mysql.t\n";
    let block = format!("BEGIN NOT ATOMIC DO 1; {change}; END");
    let prepare = format!("PREPARE s FROM '{}'", block.replace('\'', "''"));
    for request in [
        format!("SET STATEMENT sql_mode = '' FOR {block}"),
        format!("SET STATEMENT sql_mode = '' FOR IF TRUE THEN {change}; END IF"),
        format!("{prepare}; SET sql_mode = ''; EXECUTE s"),
    ] {
        let request = format!("SET sql_mode = NO_BACKSLASH_ESCAPES; {request}");
        assert_refused(&cluster, &cluster.router_options(), &request, 1235).await;
    }
    let allowed = r#"CREATE PROCEDURE p() ALTER TABLE t COMMENT 'it\'s';
        BEGIN NOT ATOMIC ALTER TABLE t COMMENT 'it''s'; EXECUTE IMMEDIATE "ALTER TABLE t COMMENT 'it\\'s'"; END;
        CALL p(); ALTER TABLE t COMMENT 'it\'s'"#;
    cluster.write(allowed).await;
    assert_members_agree(&cluster).await;
}

/// The primary would check and drop the table of the first database, and replicas drop that of the second.
#[tokio::test]
async fn no_program_moves_a_schema_change_to_another_database() {
    let cluster = start().await;
    let body = "EXECUTE IMMEDIATE 'USE other'; DROP TABLE t; END";
    let programs = format!(
        "CREATE DATABASE other; CREATE TABLE other.t (id INT KEY); CREATE PROCEDURE p() BEGIN {body};
         CREATE PROCEDURE away() EXECUTE IMMEDIATE 'USE other'; CREATE PROCEDURE other.q() ALTER TABLE t ADD q INT"
    );
    cluster.write(&programs).await;
    for request in
        [&format!("BEGIN NOT ATOMIC {body}"), "CALL p()", "BEGIN NOT ATOMIC CALL away(); DROP TABLE t; END"]
    {
        assert_refused(&cluster, &cluster.router_options(), request, 1235).await;
    }
    let allowed = "BEGIN NOT ATOMIC CALL other.q(); ALTER TABLE t ADD a INT; EXECUTE IMMEDIATE 'USE other';
        EXECUTE IMMEDIATE 'ALTER TABLE t ADD b INT'; END; ALTER TABLE t ADD c INT;
        BEGIN NOT ATOMIC DROP DATABASE other; CREATE DATABASE other; END";
    cluster.write(allowed).await;
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn a_schema_change_sets_only_listed_variables() {
    let cluster = start().await;
    for request in [
        &format!("SET STATEMENT default_master_connection = 'x' FOR {HARMLESS}"),
        &format!("SET STATEMENT unique_checks = 0 FOR SET STATEMENT default_master_connection = 'x' FOR {HARMLESS}"),
        &format!("SET --\x7f\n STATEMENT default_master_connection = 'x' FOR {HARMLESS}"),
        // In latin1 this byte is a blank.
        &format!(
            "SET NAMES latin1;
             EXECUTE IMMEDIATE CONCAT('SET', _latin1 x'a0', \"STATEMENT default_master_connection = 'x' FOR {HARMLESS}\")"
        ),
        "SET STATEMENT max_session_mem_used = 1000000000 FOR DROP DATABASE IF EXISTS other",
        "SET STATEMENT timestamp = 0 FOR ALTER TABLE t ADD made DATETIME(6) DEFAULT NOW(6)",
        "SET STATEMENT explicit_defaults_for_timestamp = 0 FOR ALTER TABLE t ADD paid TIMESTAMP NOT NULL",
        "SET old_mode = ''; SET STATEMENT old_mode = '' FOR ALTER TABLE t ADD name TEXT CHARSET utf8",
        "SET STATEMENT sql_quote_show_create = 0 FOR CREATE VIEW v AS SELECT id FROM t",
        // The server logs a view without its settings.
        "SET STATEMENT div_precision_increment = 9 FOR CREATE VIEW v AS SELECT id / 3 FROM t",
        "BEGIN NOT ATOMIC DECLARE n INT DEFAULT 0; SET STATEMENT unique_checks = n FOR ALTER TABLE t FORCE; END",
    ] {
        assert_refused(&cluster, &cluster.router_options(), request, 1235).await;
    }
    let settings =
        "alter_algorithm = COPY, foreign_key_checks = OFF, innodb_strict_mode = 0, lock_wait_timeout = 600";
    cluster.write(&format!("SET STATEMENT {settings} FOR ALTER TABLE t ADD w INT")).await;
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn nothing_of_a_read_only_user_is_logged() {
    let cluster = start().await;
    as_owner(&cluster, cluster.primary().await, "CREATE ROLE clerk").await.ok();
    for request in [
        "GRANT clerk TO reader",
        "REVOKE clerk FROM reader",
        "GRANT PROXY ON reader TO reader",
        "SET STATEMENT lock_wait_timeout = 600 FOR GRANT nothing TO reader",
        "EXECUTE IMMEDIATE 'GRANT clerk TO reader'",
    ] {
        assert_refused(&cluster, &login(&cluster, "reader"), request, 1142).await;
    }
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn an_account_statement_means_the_same_whoever_sends_it() {
    let cluster = start().await;
    let accounts = "CREATE USER dba IDENTIFIED BY 'secret'; GRANT CREATE USER ON *.* TO dba;
        GRANT ALL ON synod.* TO dba WITH GRANT OPTION; CREATE ROLE clerk, proxy; GRANT clerk TO dba WITH ADMIN OPTION;
        CREATE ROLE `o'clerk` WITH ADMIN dba";
    as_owner(&cluster, cluster.primary().await, accounts).await.ok();
    assert_refused(&cluster, &cluster.router_options(), "GRANT PROXY ON synod TO synod", 1235).await;
    for request in [
        "GRANT PROXY ON dba TO reader",
        "REVOKE /*! PROXY */ ON dba FROM reader",
        "GRANT PROXY --\x7f\n ON dba TO reader",
        "ALTER USER CURRENT_USER IDENTIFIED BY 'other'",
        "ALTER USER IF EXISTS x@grant, x@on, current_user() ACCOUNT LOCK",
        "RENAME USER CURRENT_USER TO other",
        "DROP USER CURRENT_USER",
        "SET PASSWORD = PASSWORD('secret'), default_master_connection = 'x'",
        "SET foreign_key_checks = 0, PASSWORD = PASSWORD('secret')",
        "SET DEFAULT ROLE `o'clerk`",
        "GRANT clerk TO CURRENT_USER",
        "REVOKE clerk FROM CURRENT_USER",
        "REVOKE ALL PRIVILEGES, GRANT OPTION FROM CURRENT_USER",
        "SET ROLE clerk; GRANT SELECT ON t TO CURRENT_ROLE",
        "SET ROLE clerk; CREATE ROLE junior WITH ADMIN CURRENT_ROLE",
        // Neither has a comment at its end.
        "SET ROLE clerk; /*!GRANT SELECT ON synod.*/* TO CURRENT_ROLE",
        "SET sql_mode = MSSQL; ALTER USER IF EXISTS [#], CURRENT_USER ACCOUNT LOCK",
    ] {
        assert_refused(&cluster, &login(&cluster, "dba"), request, 1235).await;
    }
    let alike = "GRANT SELECT, INSERT ON t TO CURRENT_USER; REVOKE INSERT ON t FROM CURRENT_USER;
        CREATE ROLE junior WITH ADMIN CURRENT_USER; SET ROLE clerk; SET DEFAULT ROLE CURRENT_ROLE FOR CURRENT_USER;
        SET DEFAULT ROLE NONE;
        REVOKE ALL ON synod.* FROM CURRENT_USER; SET PASSWORD FOR CURRENT_USER = PASSWORD('other')";
    Connection::open(&login(&cluster, "dba")).await.unwrap().query(alike).await.unwrap();
    as_owner(&cluster, cluster.primary().await, "GRANT proxy TO reader; GRANT INSERT ON synod.t TO reader")
        .await
        .ok();
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn no_account_reaches_a_members_files() {
    let cluster = mariadb(1).start().await;
    let key = cluster.config(1).tls.unwrap().key;
    let read =
        format!("CREATE TEMPORARY TABLE k (line TEXT); LOAD DATA INFILE '{}' INTO TABLE k", key.display());
    as_owner(&cluster, 1, &read).await.fails(1, "secure-file-priv");
    let write = format!("SELECT 1 INTO OUTFILE '{}'", key.with_file_name("planted").display());
    as_owner(&cluster, 1, &write).await.fails(1, "secure-file-priv");
}

#[tokio::test]
async fn the_maker_of_a_routine_has_the_same_rights_on_every_member() {
    let cluster = start().await;
    let primary = cluster.primary().await;
    let account = "CREATE USER app IDENTIFIED BY 'secret'; GRANT CREATE ROUTINE ON synod.* TO app";
    as_owner(&cluster, primary, account).await.ok();
    let place = Place::folder();
    place.back_up(&cluster).await;
    let routines =
        "CREATE PROCEDURE p() DO 1; CREATE FUNCTION f() RETURNS INT RETURN 1; SET sql_mode = ORACLE;
        CREATE PACKAGE k AS PROCEDURE q; END; CREATE PACKAGE BODY k AS PROCEDURE q AS BEGIN NULL; END; END";
    Connection::open(&login(&cluster, "app")).await.unwrap().query(routines).await.unwrap();
    assert_members_agree(&cluster).await;

    place.follow(&cluster).await.stop().await;
    let call = async |cluster: &Cluster| {
        cluster.write("SHOW CREATE PROCEDURE p").await;
        let mut session = Connection::open(&login(cluster, "app")).await.unwrap();
        session.query("CALL p()").await.map(drop).map_err(|error| error.code())
    };
    assert_eq!(call(&place.restore(1, "").await).await, call(&cluster).await);

    // A grant still goes with its routine, so that it is not one on the next of that name.
    as_owner(&cluster, primary, "GRANT EXECUTE ON PROCEDURE p TO app; DROP PROCEDURE p").await.ok();
    assert_eq!(as_owner(&cluster, primary, "SELECT COUNT(*) FROM mysql.procs_priv").await.ok(), "0\n");
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn a_routine_is_refused_if_the_server_would_log_other_text_for_it() {
    let cluster = start().await;
    let plainly = |statement: &str| format!("SET sql_mode = NO_BACKSLASH_ESCAPES; CREATE {statement}");
    for statement in [
        r"PROCEDURE p() COMMENT 'C:\data' DO 1",
        "PROCEDURE p() COMMENT 'two\nlines' DO 1",
        r"FUNCTION f() RETURNS ENUM ('a\b') RETURN 1",
        r"PROCEDURE p() COMMENT 'a\b' DO 'a\\b'",
    ] {
        assert_refused(&cluster, &cluster.router_options(), &plainly(statement), 1235).await;
    }
    cluster.write(&plainly(r"PROCEDURE p() COMMENT 'it''s' SELECT 'C:\data'")).await;
    cluster.write(r"CREATE PROCEDURE q() COMMENT 'C:\\data\n' DO 1").await;
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn no_replica_dates_a_schema_change_by_its_own_clock() {
    let cluster = start().await;
    cluster.write("INSERT INTO t VALUES (1, 1)").await;
    let add = |name: &str| format!("ALTER TABLE t ADD {name} DATETIME(6) DEFAULT NOW(6)");
    for time in ["0.5", "0.000001", "0.999999"] {
        let request = format!("SET timestamp = {time}; {}", add("a"));
        assert_refused(&cluster, &cluster.router_options(), &request, 1235).await;
    }
    cluster.write(&format!("SET timestamp = 1; {}; SET timestamp = 0; {}", add("a"), add("b"))).await;
    cluster.write(&format!("PREPARE s FROM '{}'; SET STATEMENT timestamp = 0 FOR EXECUTE s", add("c"))).await;
    assert_members_agree(&cluster).await;
}
