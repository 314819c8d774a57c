//! The words that the parser knows, and which of them cannot name a thing without backticks.

/// No keyword is longer, so a word can be packed into one integer and matched in a few compares.
const LONGEST: usize = 16;

const fn pack(word: &[u8]) -> u128 {
    let (mut packed, mut at) = (0, 0);
    while at < word.len() {
        packed = packed << 8 | word[at].to_ascii_uppercase() as u128;
        at += 1;
    }
    packed
}

macro_rules! keywords {
    (reserved: $($reserved:ident)*; free: $($free:ident)*;) => {
        /// A keyword, spelled as in SQL.
        #[allow(clippy::upper_case_acronyms, non_camel_case_types)]
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Keyword {
            $($reserved,)*
            $($free,)*
        }

        impl Keyword {
            /// The keyword that `word` is, in any case.
            pub fn of(word: &[u8]) -> Option<Self> {
                $(const $reserved: u128 = pack(stringify!($reserved).as_bytes());)*
                $(const $free: u128 = pack(stringify!($free).as_bytes());)*
                if word.len() > LONGEST {
                    return None;
                }
                match pack(word) {
                    $($reserved => Some(Self::$reserved),)*
                    $($free => Some(Self::$free),)*
                    _ => None,
                }
            }

            /// Whether MySQL, too, refuses it as a bare name.
            pub fn is_reserved(self) -> bool {
                matches!(self, $(Self::$reserved)|*)
            }
        }
    };
}

keywords! {
    reserved:
        ALL ALTER ANALYZE AND AS ASC BETWEEN BIGINT BINARY BLOB BY CALL CASE CHAR CHARACTER CHECK COLLATE
        CONSTRAINT CONVERT CREATE CROSS CURRENT_USER DATABASES DEC DECIMAL DEFAULT DELAYED DELETE DESC
        DESCRIBE DISTINCT DIV DOUBLE DROP EXCEPT EXISTS EXPLAIN FALSE FLOAT FOR FORCE FOREIGN FROM FULLTEXT
        GRANT GROUP HAVING HIGH_PRIORITY IF IGNORE IN INDEX INNER INSERT INT INTEGER INTERSECT INTERVAL INTO
        IS JOIN KEY KILL LEFT LIKE LIMIT LOAD LOCK LONGBLOB LONGTEXT LOW_PRIORITY MEDIUMBLOB MEDIUMINT
        MEDIUMTEXT MOD NATURAL NOT NULL NUMERIC ON OPTIMIZE OR ORDER PARTITION PRIMARY READ REAL REFERENCES
        REGEXP RELEASE RENAME REPLACE RETURNING REVOKE RIGHT RLIKE SCHEMAS SELECT SET SHOW SMALLINT SPATIAL
        STRAIGHT_JOIN TABLE TINYBLOB TINYINT TINYTEXT TO TRIGGER TRUE UNION UNIQUE UNLOCK UNSIGNED UPDATE
        USE USING VALUES VARBINARY VARCHAR WHERE WITH WRITE XOR ZEROFILL DUAL;
    free:
        AUTO_INCREMENT BEGIN BIT BOOL BOOLEAN CHAIN CHARSET COLUMNS COMMENT COMMIT COMMITTED CONNECTION
        CONSISTENT DATABASE
        DATE DATETIME DEALLOCATE DO ENGINE ENUM ERRORS EXECUTE FIELDS FLUSH FULL GENERATED GLOBAL ISOLATION
        JSON LEVEL LOCAL NAMES NO NOWAIT OFFSET ONLY OVER PREPARE PROCESSLIST QUERY
        REPEATABLE ROLLBACK ROW_FORMAT SAVEPOINT
        SCHEMA SERIAL SERIALIZABLE SESSION SIGNED SKIP SNAPSHOT START STATUS TABLES TEXT TIME TIMESTAMP
        TRANSACTION TRUNCATE UNCOMMITTED VALUE VARIABLES WAIT WARNINGS WORK XA YEAR;
}
