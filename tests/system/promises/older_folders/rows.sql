CREATE TABLE synod.kinds (
    id BIGINT PRIMARY KEY, small INT NOT NULL DEFAULT -5, amount DECIMAL(38, 20) DEFAULT 1.5, code CHAR(3) DEFAULT 'it''',
    name VARCHAR(40), raw VARBINARY(8), memo LONGTEXT, scan MEDIUMBLOB);
INSERT INTO synod.kinds VALUES
    (-9223372036854775808, 0, 0.00000000000000000001, '', 'NULL', X'00ff27', 'tab\t, line\n, \\, \0, % and 💶 ', X''),
    (1, 2147483647, -999999999999999999.99999999999999999999, NULL, NULL, NULL, NULL, X'c328');
CREATE TABLE synod.unused (a INT, b DECIMAL(5, 2), PRIMARY KEY (b, a));
CREATE DATABASE `other db`;
CREATE TABLE `other db`.lines (number INT, `ki``nd` VARCHAR(4), value INT, PRIMARY KEY (`ki``nd`, number))
