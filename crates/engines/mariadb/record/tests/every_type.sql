-- `every_type.binlog` is what MariaDB 10.11 logs for this script, with binlog_row_image = MINIMAL and
-- binlog_row_metadata = FULL. `every_type.jsonl` is what `synod tail` prints for its rows.
SET NAMES utf8mb4, time_zone = '+00:00', sql_mode = '';
CREATE DATABASE types CHARACTER SET utf8mb4;
USE types;
CREATE TABLE numbers (
  id INT PRIMARY KEY, year YEAR, tiny TINYINT, small SMALLINT UNSIGNED, medium MEDIUMINT, bits BIT(11),
  big BIGINT, huge BIGINT UNSIGNED, single FLOAT, dbl DOUBLE, money DECIMAL(12, 2), wide DECIMAL(65, 30),
  fraction DECIMAL(3, 3), whole DECIMAL(9, 0)
);
CREATE TABLE times (
  id INT PRIMARY KEY, day DATE, t0 TIME, t2 TIME(2), t3 TIME(3), t6 TIME(6), d0 DATETIME, d1 DATETIME(1),
  d6 DATETIME(6), s0 TIMESTAMP NULL, s4 TIMESTAMP(4) NULL
);
CREATE TABLE strings (
  short CHAR(3), id INT, shape POINT, wide CHAR(200), name VARCHAR(300), latin VARCHAR(9) CHARSET latin1,
  ucs VARCHAR(9) CHARSET ucs2, modern VARCHAR(9) COLLATE utf8mb4_uca1400_ai_ci, fixed BINARY(4),
  raw VARBINARY(9), tiny TINYBLOB, body TEXT, medium MEDIUMTEXT, doc JSON, size ENUM('s', 'm', 'l'),
  tags SET('a', 'b', 'c'), packed TEXT COMPRESSED, loose VARCHAR(20) COMPRESSED, ip INET6, uid UUID,
  PRIMARY KEY (id, short(2))
);
INSERT INTO numbers VALUES
  (1, 2155, -128, 65535, -8388608, b'10000000001', -9223372036854775808, 18446744073709551615, 0.1, -1e300,
   -1234567890.05, 10000000000000000000000000000000001.000000000100000000000000000001, -0.007, 999999999),
  (2, 0, 127, 0, 8388607, 0, 1, 0, 0, 0.5, 0, -1, 0, 0);
INSERT INTO times VALUES
  (1, '9999-12-31', '838:59:59', '-00:00:00.01', '-12:34:56.789', '-838:59:58.000001', '1000-01-01 00:00:00',
   '2024-02-29 23:59:59.9', '9999-12-31 23:59:59.999999', '2038-01-19 03:14:07', '1970-01-01 00:00:01.0001'),
  (2, '0000-00-00', '-00:00:01', '01:02:03.04', 0, '00:00:00.5', 0, NULL, '2001-00-00', 0, NULL);
INSERT INTO strings VALUES
  ('añb', 1, POINT(1, 2), '宽', '🙂', 'é€', 'ab', 'ü', x'ff01', x'fffe', 'blob', 'text', '', '{"a": [1]}', 'm',
   'a,c', REPEAT('synod ', 20), 'short', '::1', '123e4567-e89b-12d3-a456-426614174000');
UPDATE numbers SET money = 1.50, tiny = NULL WHERE id = 2;
UPDATE strings SET id = 3, size = 'unknown', tags = '', packed = '';
BEGIN;
DELETE FROM times WHERE id = 1;
CREATE TEMPORARY TABLE scratch (id INT);
SAVEPOINT regret;
DELETE FROM numbers;
ROLLBACK TO REGRET;
COMMIT;
