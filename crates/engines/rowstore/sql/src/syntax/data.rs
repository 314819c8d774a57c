//! `SELECT`, `INSERT`, `UPDATE` and `DELETE`. Each rule starts after its first keyword.

use super::ast::{
    Action, Change, ColumnName, Count, Expr, Item, Name, Order, Select, Selection, Source, Statement,
    TableName,
};
use super::keyword::Keyword::*;
use super::lexer::TokenKind;
use super::parser::Parser;
use crate::error::{Error, Result};

impl<'a> Parser<'a> {
    pub(super) fn select(&mut self) -> Result<Statement<'a>> {
        self.eat(ALL);
        let items = self.list(Self::item)?;
        if items[1..].contains(&Item::Every(None)) {
            return Err(self.syntax_error());
        }
        let source = if self.eat(FROM) && !self.eat(DUAL) { Some(self.source()?) } else { None };
        let mut selection = self.selection()?;
        if selection.limit.is_some() {
            if self.eat_mark(b',') {
                selection.offset = selection.limit.replace(self.count()?);
            } else if self.eat(OFFSET) {
                selection.offset = Some(self.count()?);
            }
        }
        let for_update = self.eat(FOR);
        if for_update && !self.eat(UPDATE) {
            return Err(self.unsupported());
        }
        Ok(Statement::Select(Select { items, source, selection, for_update }))
    }

    fn item(&mut self) -> Result<Item<'a>> {
        const DOT: TokenKind = TokenKind::Mark(b'.');
        const STAR: TokenKind = TokenKind::Mark(b'*');
        if self.eat_kind(STAR) {
            return Ok(Item::Every(None));
        }
        if self.at_name() && self.ahead() == [DOT] {
            let every_of = match self.ahead() {
                [_, STAR, _, _] => Some(TableName { database: None, table: self.name()? }),
                [_, _, DOT, STAR] => Some(self.table_name()?),
                _ => None,
            };
            if every_of.is_some() {
                self.expect_mark(b'.')?;
                self.expect_mark(b'*')?;
                return Ok(Item::Every(every_of));
            }
        }
        let expr = self.expr()?;
        let named = self.eat(AS);
        let alias = match self.token.kind {
            TokenKind::String { .. } => Some(self.word_or_string()?),
            _ => self.alias(named)?,
        };
        Ok(Item::Expr { expr, alias })
    }

    fn alias(&mut self, required: bool) -> Result<Option<Name<'a>>> {
        (required || self.at_name()).then(|| self.name()).transpose()
    }

    fn source(&mut self) -> Result<Source<'a>> {
        if self.at_mark(b'(') {
            return Err(self.unsupported());
        }
        let name = self.table_name()?;
        let named = self.eat(AS);
        let alias = self.alias(named)?;
        if self.at_mark(b',') { Err(Error::unsupported("joins")) } else { Ok(Source { name, alias }) }
    }

    fn selection(&mut self) -> Result<Selection<'a>> {
        let filter = self.eat(WHERE).then(|| self.expr()).transpose()?;
        let order = if self.eat_phrase(&[ORDER, BY])? { self.list(Self::order)? } else { Vec::new() };
        let limit = self.eat(LIMIT).then(|| self.count()).transpose()?;
        Ok(Selection { filter, order, limit, offset: None })
    }

    fn order(&mut self) -> Result<Order<'a>> {
        Ok(Order { by: self.expr()?, descending: !self.eat(ASC) && self.eat(DESC) })
    }

    fn count(&mut self) -> Result<Count> {
        if self.at_mark(b'?') {
            self.parameter().map(Count::Parameter)
        } else {
            self.unsigned().map(Count::Literal)
        }
    }

    pub(super) fn insert(&mut self) -> Result<Statement<'a>> {
        self.eat(INTO);
        let source = Source { name: self.table_name()?, alias: None };
        let action = if self.eat(SET) {
            let (columns, row) = self.list(Self::assignment)?.into_iter().unzip();
            Action::Insert { columns: Some(columns), rows: vec![row] }
        } else {
            let columns = self.at_mark(b'(').then(|| self.tuple(Self::column_name)).transpose()?;
            if self.at(SELECT) {
                return Err(self.unsupported());
            }
            if !self.eat(VALUE) {
                self.expect(VALUES)?;
            }
            let rows = self.list(|parser| parser.tuple(Self::expr_or_default))?;
            Action::Insert { columns: columns.filter(|columns| !columns.is_empty()), rows }
        };
        Ok(Statement::Change(Change { source, action }))
    }

    pub(super) fn update(&mut self) -> Result<Statement<'a>> {
        let source = self.source()?;
        self.expect(SET)?;
        let action =
            Action::Update { assignments: self.list(Self::assignment)?, selection: self.selection()? };
        Ok(Statement::Change(Change { source, action }))
    }

    fn assignment(&mut self) -> Result<(ColumnName<'a>, Expr<'a>)> {
        let column = self.column_name()?;
        self.equals()?;
        Ok((column, self.expr_or_default()?))
    }

    pub(super) fn equals(&mut self) -> Result<()> {
        if self.eat_kind(TokenKind::Assign) { Ok(()) } else { self.expect_mark(b'=') }
    }

    pub(super) fn delete(&mut self) -> Result<Statement<'a>> {
        self.expect(FROM)?;
        let source = self.source()?;
        if source.alias.is_some() {
            return Err(self.syntax_error());
        }
        Ok(Statement::Change(Change { source, action: Action::Delete { selection: self.selection()? } }))
    }
}
