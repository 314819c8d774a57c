//! `CREATE` and `DROP`. Each rule starts after its first keyword.

use synod_transactions::Collation;

use super::ast::{ColumnDefinition, CreateTable, Define, ExprKind, Name, Statement, TypeName};
use super::keyword::Keyword::*;
use super::lexer::TokenKind;
use super::parser::Parser;
use crate::Value;
use crate::error::{Error, Result};

/// The sizes of the `TINY`, plain, `MEDIUM` and `LONG` members of the `TEXT` and `BLOB` families.
const FAMILY: [u32; 4] = [0xff, 0xffff, 0xff_ffff, 0xffff_ffff];

impl<'a> Parser<'a> {
    pub(super) fn create(&mut self) -> Result<Statement<'a>> {
        let define = if self.eat(DATABASE) || self.eat(SCHEMA) {
            let if_not_exists = self.eat_phrase(&[IF, NOT, EXISTS])?;
            let name = self.name()?;
            let mut collation = None;
            while self.text_option(&mut collation)? {}
            Define::CreateDatabase { name, if_not_exists, collation }
        } else if self.eat(TABLE) {
            Define::CreateTable(self.create_table()?)
        } else {
            return Err(self.unsupported());
        };
        Ok(Statement::Define(define))
    }

    pub(super) fn drop(&mut self) -> Result<Statement<'a>> {
        let define = if self.eat(DATABASE) || self.eat(SCHEMA) {
            Define::DropDatabase { if_exists: self.eat_phrase(&[IF, EXISTS])?, name: self.name()? }
        } else if self.eat(TABLE) {
            Define::DropTables {
                if_exists: self.eat_phrase(&[IF, EXISTS])?,
                names: self.list(Self::table_name)?,
            }
        } else {
            return Err(self.unsupported());
        };
        Ok(Statement::Define(define))
    }

    fn create_table(&mut self) -> Result<CreateTable<'a>> {
        let if_not_exists = self.eat_phrase(&[IF, NOT, EXISTS])?;
        let mut table = CreateTable {
            name: self.table_name()?,
            if_not_exists,
            columns: Vec::new(),
            keys: Vec::new(),
            collation: None,
        };
        if self.at(AS) {
            return Err(self.unsupported());
        }
        self.expect_mark(b'(')?;
        self.list(|parser| parser.table_element(&mut table))?;
        self.expect_mark(b')')?;
        while self.table_option(&mut table.collation)? {
            self.eat_mark(b',');
        }
        if self.at_name() || self.at(AS) || self.at(SELECT) { Err(self.unsupported()) } else { Ok(table) }
    }

    fn table_element(&mut self, table: &mut CreateTable<'a>) -> Result<()> {
        let constraint = self.eat(CONSTRAINT);
        if constraint && self.at_name() {
            self.advance();
        }
        if self.eat_phrase(&[PRIMARY, KEY])? {
            self.expect_mark(b'(')?;
            table.keys.push(self.list(Self::key_part)?);
            return self.expect_mark(b')');
        }
        if constraint || self.at(KEY) {
            return Err(self.unsupported());
        }
        let mut column = ColumnDefinition {
            name: self.name()?,
            kind: self.type_name()?,
            not_null: false,
            default: None,
            collation: None,
        };
        loop {
            if self.eat_phrase(&[NOT, NULL])? {
                column.not_null = true;
            } else if self.eat(NULL) {
                column.not_null = false;
            } else if self.eat(DEFAULT) {
                column.default = Some(self.default_value()?);
            } else if self.eat_phrase(&[PRIMARY, KEY])? || self.eat(KEY) {
                table.keys.push(vec![column.name.clone()]);
            } else if !self.text_option(&mut column.collation)? {
                table.columns.push(column);
                return Ok(());
            }
        }
    }

    fn key_part(&mut self) -> Result<Name<'a>> {
        let name = self.name()?;
        if self.at_mark(b'(') || self.at(DESC) {
            return Err(Error::unsupported("key prefixes and descending keys"));
        }
        self.eat(ASC);
        Ok(name)
    }

    fn default_value(&mut self) -> Result<Value<'a>> {
        let negative = !self.eat_mark(b'+') && self.eat_mark(b'-');
        match self.literal()? {
            Some(ExprKind::Literal(value)) if negative => value.negated().ok_or_else(|| self.syntax_error()),
            Some(ExprKind::Literal(value)) => Ok(value),
            Some(ExprKind::Binary(bytes)) if !negative => Ok(Value::Bytes(bytes)),
            _ if self.at_name() || self.at_mark(b'(') => Err(self.unsupported()),
            _ => Err(self.syntax_error()),
        }
    }

    fn type_name(&mut self) -> Result<TypeName> {
        let TokenKind::Keyword(keyword) = self.token.kind else { return Err(self.syntax_error()) };
        let error = match keyword {
            BINARY | BIT | BOOL | BOOLEAN | DATE | DATETIME | DOUBLE | ENUM | FLOAT | JSON | MEDIUMINT
            | REAL | SERIAL | SET | SMALLINT | TIME | TIMESTAMP | TINYINT | YEAR => self.unsupported(),
            _ => self.syntax_error(),
        };
        self.advance();
        let sizes = if self.at_mark(b'(') { self.tuple(Self::unsigned)? } else { Vec::new() };
        let fitting = |bytes: u64| FAMILY.into_iter().find(|&size| bytes <= size.into()).unwrap_or(u32::MAX);
        let kind = match (keyword, &sizes[..]) {
            // An integer's size is a display width, which never limited its values.
            (INT | INTEGER, [] | [_]) => TypeName::Int,
            (BIGINT, [] | [_]) => TypeName::BigInt,
            (DECIMAL | DEC | NUMERIC, [] | [0] | [0, 0]) => TypeName::Decimal { precision: 10, scale: 0 },
            (DECIMAL | DEC | NUMERIC, &[precision]) => TypeName::Decimal { precision, scale: 0 },
            (DECIMAL | DEC | NUMERIC, &[precision, scale]) => TypeName::Decimal { precision, scale },
            (CHAR | CHARACTER, []) => TypeName::Char(1),
            (CHAR | CHARACTER, &[length]) => TypeName::Char(length),
            (VARCHAR, &[length]) => TypeName::VarChar(length),
            (VARBINARY, &[length]) => TypeName::VarBinary(length),
            (TINYTEXT, []) => TypeName::Text(FAMILY[0]),
            (TEXT, [] | [0]) => TypeName::Text(FAMILY[1]),
            (TEXT, &[chars]) => TypeName::Text(fitting(chars.saturating_mul(4))),
            (MEDIUMTEXT, []) => TypeName::Text(FAMILY[2]),
            (LONGTEXT, []) => TypeName::Text(FAMILY[3]),
            (TINYBLOB, []) => TypeName::Blob(FAMILY[0]),
            (BLOB, [] | [0]) => TypeName::Blob(FAMILY[1]),
            (BLOB, &[bytes]) => TypeName::Blob(fitting(bytes)),
            (MEDIUMBLOB, []) => TypeName::Blob(FAMILY[2]),
            (LONGBLOB, []) => TypeName::Blob(FAMILY[3]),
            _ => return Err(error),
        };
        if matches!(kind, TypeName::Int | TypeName::BigInt | TypeName::Decimal { .. }) {
            self.eat(SIGNED);
        }
        Ok(kind)
    }

    /// Takes one table option, if it asks for what the store does anyway.
    fn table_option(&mut self, collation: &mut Option<Collation>) -> Result<bool> {
        if !self.eat(ENGINE) {
            return self.text_option(collation);
        }
        let engine = self.option_value()?;
        if engine.eq_ignore_ascii_case("innodb") {
            Ok(true)
        } else {
            Err(Error::unsupported(format_args!("ENGINE={engine}")))
        }
    }

    /// Takes a comment, or a character set or collation of UTF-8, which it notes in `collation`.
    fn text_option(&mut self, collation: &mut Option<Collation>) -> Result<bool> {
        if self.eat(COMMENT) {
            self.eat_mark(b'=');
            return self.expect_string().map(|_| true);
        }
        if self.at(DEFAULT) && matches!(self.ahead(), [TokenKind::Keyword(CHARSET | CHARACTER | COLLATE)]) {
            self.advance();
        }
        let suffixes: &[_] = if self.eat(CHARSET) || self.eat_phrase(&[CHARACTER, SET])? {
            &[("", Collation::Usual)]
        } else if self.eat(COLLATE) {
            &[("_bin", Collation::Padded), ("_nopad_bin", Collation::Bytes), ("_0900_bin", Collation::Bytes)]
        } else {
            return Ok(false);
        };
        let value = self.option_value()?.to_ascii_lowercase();
        let suffix = ["utf8mb4", "utf8mb3", "utf8"].iter().find_map(|charset| value.strip_prefix(charset));
        if let Some(&(_, named)) = suffixes.iter().find(|(it, _)| Some(*it) == suffix) {
            *collation = Some(named).max(*collation);
            Ok(true)
        } else {
            Err(Error::unsupported(format_args!("{value}: say utf8mb4, utf8mb4_bin or utf8mb4_nopad_bin")))
        }
    }

    fn option_value(&mut self) -> Result<Name<'a>> {
        self.eat_mark(b'=');
        self.word_or_string()
    }
}
