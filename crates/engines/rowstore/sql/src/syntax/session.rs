//! Transaction control, `USE`, `SET`, `KILL` and `SHOW`. Each rule starts after its first keyword.

use std::borrow::Cow;

use super::ast::{ExprKind, Name, Setting, Show, Statement};
use super::keyword::Keyword::*;
use super::lexer::TokenKind;
use super::parser::Parser;
use crate::Value;
use crate::error::{Error, Result};

impl<'a> Parser<'a> {
    pub(super) fn begin(&mut self) -> Result<Statement<'a>> {
        self.eat(WORK);
        Ok(Statement::Begin { read_only: None, consistent_snapshot: false })
    }

    pub(super) fn start_transaction(&mut self) -> Result<Statement<'a>> {
        if !self.eat(TRANSACTION) {
            return Err(self.unsupported());
        }
        let (mut read_only, mut consistent_snapshot) = (None, false);
        if self.at(READ) || self.at(WITH) {
            self.list(|parser| {
                if parser.eat_phrase(&[WITH, CONSISTENT, SNAPSHOT])? {
                    consistent_snapshot = true;
                } else if read_only.replace(parser.access_mode()?).is_some() {
                    return Err(parser.syntax_error());
                }
                Ok(())
            })?;
        }
        Ok(Statement::Begin { read_only, consistent_snapshot })
    }

    /// True for `READ ONLY`, false for `READ WRITE`.
    fn access_mode(&mut self) -> Result<bool> {
        self.expect(READ)?;
        if self.eat(ONLY) { Ok(true) } else { self.expect(WRITE).map(|()| false) }
    }

    pub(super) fn commit(&mut self) -> Result<Statement<'a>> {
        self.completion().map(|()| Statement::Commit)
    }

    pub(super) fn rollback(&mut self) -> Result<Statement<'a>> {
        self.completion().map(|()| Statement::Rollback)
    }

    fn completion(&mut self) -> Result<()> {
        self.eat(WORK);
        self.eat_phrase(&[AND, NO, CHAIN])?;
        self.eat_phrase(&[NO, RELEASE]).map(|_| ())
    }

    pub(super) fn use_database(&mut self) -> Result<Statement<'a>> {
        self.name().map(Statement::Use)
    }

    pub(super) fn set(&mut self) -> Result<Statement<'a>> {
        let session =
            (self.at(SESSION) || self.at(LOCAL)) && self.ahead() == [TokenKind::Keyword(TRANSACTION)];
        if session {
            self.advance();
        }
        let settings = if self.eat(TRANSACTION) {
            self.list(|parser| parser.characteristic(session))?
        } else {
            self.list(Self::setting)?
        };
        Ok(Statement::Set(settings))
    }

    fn characteristic(&mut self, session: bool) -> Result<Setting<'a>> {
        if !self.eat_phrase(&[ISOLATION, LEVEL])? {
            return Ok(Setting::Access { read_only: self.access_mode()?, session });
        }
        Ok(Setting::Isolation(if self.eat_phrase(&[REPEATABLE, READ])? {
            "REPEATABLE-READ"
        } else if self.eat(SERIALIZABLE) {
            "SERIALIZABLE"
        } else {
            self.expect(READ)?;
            if self.eat(COMMITTED) {
                "READ-COMMITTED"
            } else {
                self.expect(UNCOMMITTED).map(|()| "READ-UNCOMMITTED")?
            }
        }))
    }

    fn setting(&mut self) -> Result<Setting<'a>> {
        if self.eat(NAMES) || self.eat(CHARSET) || self.eat_phrase(&[CHARACTER, SET])? {
            let charset = self.word_or_string()?;
            let collation = self.eat(COLLATE).then(|| self.word_or_string()).transpose()?;
            return Ok(Setting::Names { charset, collation });
        }
        let (name, global) = if self.token.kind == TokenKind::SystemVariable {
            self.system_variable()?
        } else {
            let global = self.scope();
            (if global { self.any_word()? } else { self.name()? }, global)
        };
        if global {
            return Err(Error::unsupported("SET GLOBAL"));
        }
        self.equals()?;
        // A bare word stands for itself here: `SET autocommit = ON`, `SET synod_read = local`.
        let alone = matches!(self.ahead(), [TokenKind::End | TokenKind::Mark(b',' | b';')]);
        let value = if alone && (self.at_name() || self.at(ON) || self.at(BINARY)) {
            let (start, word) = (self.token.start, self.any_word()?);
            self.node(start, ExprKind::Literal(Value::from(word.into_owned())))?
        } else if self.at_mark(b'(') && self.ahead() == [TokenKind::Keyword(SELECT)] {
            // `(SELECT expression)` is how sqlx sets `sql_mode`. There are no other subqueries.
            self.advance();
            self.advance();
            let value = self.expr()?;
            if !self.eat_mark(b')') {
                return Err(self.unsupported());
            }
            value
        } else {
            self.expr_or_default()?
        };
        Ok(Setting::Variable { name, value })
    }

    /// Takes `GLOBAL`, `SESSION` or `LOCAL`, and says whether it was the first.
    fn scope(&mut self) -> bool {
        !(self.eat(SESSION) || self.eat(LOCAL)) && self.eat(GLOBAL)
    }

    /// `@@[scope.]name`, and whether the scope is global.
    pub(super) fn system_variable(&mut self) -> Result<(Name<'a>, bool)> {
        self.advance();
        let mut global = false;
        if self.ahead() == [TokenKind::Mark(b'.')] {
            global = self.scope();
            self.expect_mark(b'.')?;
        }
        Ok((self.any_word()?, global))
    }

    pub(super) fn kill(&mut self) -> Result<Statement<'a>> {
        let query_only = !self.eat(CONNECTION) && self.eat(QUERY);
        Ok(Statement::Kill { connection: self.unsigned()?, query_only })
    }

    pub(super) fn describe(&mut self) -> Result<Statement<'a>> {
        Ok(Statement::Show(Show::Columns(self.table_name()?)))
    }

    pub(super) fn show(&mut self) -> Result<Statement<'a>> {
        let show = if self.eat(DATABASES) || self.eat(SCHEMAS) {
            Show::Databases { like: self.like()? }
        } else if self.at(TABLES) || (self.at(FULL) && self.ahead() == [TokenKind::Keyword(TABLES)]) {
            let full = self.eat(FULL);
            self.advance();
            Show::Tables { full, database: self.in_database()?, like: self.like()? }
        } else if self.at(PROCESSLIST) || (self.at(FULL) && self.ahead() == [TokenKind::Keyword(PROCESSLIST)])
        {
            self.eat(FULL);
            self.advance();
            Show::Processlist
        } else if self.eat(COLUMNS) || self.eat(FIELDS) {
            if !self.eat(IN) {
                self.expect(FROM)?;
            }
            let mut name = self.table_name()?;
            name.database = self.in_database()?.or(name.database);
            Show::Columns(name)
        } else if self.eat(WARNINGS) || self.eat(ERRORS) {
            Show::Warnings
        } else {
            let global = self.scope();
            if !self.eat(VARIABLES) {
                return Err(self.unsupported());
            }
            let names = self.eat(WHERE).then(|| self.variable_names()).transpose()?;
            Show::Variables { global, like: if names.is_none() { self.like()? } else { None }, names }
        };
        if self.at(WHERE) || self.at(LIMIT) { Err(self.unsupported()) } else { Ok(Statement::Show(show)) }
    }

    fn in_database(&mut self) -> Result<Option<Name<'a>>> {
        (self.eat(FROM) || self.eat(IN)).then(|| self.name()).transpose()
    }

    fn like(&mut self) -> Result<Option<Cow<'a, [u8]>>> {
        self.eat(LIKE).then(|| self.expect_string()).transpose()
    }

    /// The filters that drivers put on `SHOW VARIABLES`: `Variable_name = ..` and `IN (..)`, with `OR`.
    fn variable_names(&mut self) -> Result<Vec<Cow<'a, [u8]>>> {
        let mut names = Vec::new();
        loop {
            if !self.name()?.eq_ignore_ascii_case("variable_name") {
                return Err(Error::unsupported("this filter on SHOW VARIABLES"));
            }
            if self.eat(IN) {
                names.extend(self.tuple(Self::expect_string)?);
            } else {
                self.expect_mark(b'=')?;
                self.count_node()?;
                names.push(self.expect_string()?);
            }
            if !self.eat(OR) {
                return Ok(names);
            }
        }
    }
}
