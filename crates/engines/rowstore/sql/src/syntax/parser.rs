//! The parser's state, the steps that all its rules share, and the choice of statement.

use std::borrow::Cow;

use super::ast::{Name, Statement, TableName};
use super::keyword::Keyword::{self, *};
use super::lexer::{self, Lexer, Token, TokenKind};
use crate::error::{Error, Result, quote};

/// How much of a query is parsed ahead of running it: any payment, but not a whole dump.
const AHEAD_BYTES: usize = 4096;

/// The longest name, as in MySQL. It also bounds what a name adds to a key or a change record.
const MAX_NAME_CHARS: usize = 64;

/// How much of the query a syntax error quotes.
const EXCERPT_BYTES: usize = 80;

/// How much may stand between a statement's start and what is not supported, and still be quoted.
const LEAD_BYTES: usize = 16;

/// Reads the statements of one query in turn, so that each can run before the next is looked at.
#[derive(Clone)]
pub struct Parser<'a> {
    pub(super) text: &'a [u8],
    lexer: Lexer<'a>,
    pub(super) token: Token,
    /// The first token of the current statement.
    verb: Token,
    /// Where the token before `token` ended.
    pub(super) consumed: usize,
    /// The `?` seen so far; `None` where they are not allowed.
    pub(super) parameters: Option<usize>,
    /// How many expressions the one being parsed lies inside.
    pub(super) nesting: u16,
    /// Expression nodes in the current statement.
    pub(super) nodes: usize,
}

impl<'a> Parser<'a> {
    /// Makes a parser for a text query.
    pub fn new(text: &'a [u8]) -> Self {
        let mut lexer = Lexer::new(text);
        let token = lexer.next();
        Self { text, token, verb: token, lexer, consumed: 0, parameters: None, nesting: 0, nodes: 0 }
    }

    /// Parses a statement to be prepared, and counts its parameters.
    pub fn prepared(text: &'a [u8]) -> Result<(Statement<'a>, usize)> {
        let mut parser = Self { parameters: Some(0), ..Self::new(text) };
        let statement = parser.only_statement()?;
        Ok((statement, parser.parameters.unwrap_or(0)))
    }

    /// Parses all the statements of a request's shape, whose parameters are numbered throughout.
    pub fn shape(text: &'a [u8]) -> Result<Vec<Statement<'a>>> {
        let mut parser = Self { parameters: Some(0), ..Self::new(text) };
        let mut statements = vec![parser.statement()?];
        while !parser.is_finished() {
            statements.push(parser.statement()?);
        }
        Ok(statements)
    }

    /// Whether nothing but blanks and comments is left.
    pub fn is_finished(&self) -> bool {
        self.token.kind == TokenKind::End
    }

    /// How many bytes have not been parsed yet.
    pub fn bytes_left(&self) -> usize {
        self.text.len() - self.consumed
    }

    /// Whether the next statement starts a transaction.
    pub fn is_at_begin(&self) -> bool {
        self.at(BEGIN) || self.at(START)
    }

    /// Whether the statement that was last attempted starts a transaction.
    pub fn is_in_begin(&self) -> bool {
        matches!(self.verb.kind, TokenKind::Keyword(BEGIN | START))
    }

    /// Whether that statement changes rows or the schema.
    pub fn is_in_write(&self) -> bool {
        Self::is_write(self.verb.kind)
    }

    /// The same for the next statement.
    pub fn is_at_write(&self) -> bool {
        Self::is_write(self.token.kind)
    }

    fn is_write(verb: TokenKind) -> bool {
        matches!(
            verb,
            TokenKind::Keyword(
                INSERT | UPDATE | DELETE | REPLACE | CREATE | DROP | ALTER | RENAME | TRUNCATE
            )
        )
    }

    /// The next statement, with the `;` after it.
    pub fn statement(&mut self) -> Result<Statement<'a>> {
        (self.nodes, self.verb) = (0, self.token);
        let statement = self.statement_body()?;
        if !self.eat_mark(b';') && !self.is_finished() {
            return Err(self.unexpected());
        }
        while self.eat_mark(b';') {}
        Ok(statement)
    }

    /// The next few statements, up to the first that is malformed. Parsing them all before the first
    /// runs keeps that work out of the time for which a transaction holds its locks.
    pub fn next_few(&mut self) -> Vec<Result<Statement<'a>>> {
        let (start, mut statements) = (self.consumed, Vec::with_capacity(8));
        loop {
            statements.push(self.statement());
            let failed = statements.last().is_some_and(Result::is_err);
            if failed || self.is_finished() || self.consumed - start >= AHEAD_BYTES {
                return statements;
            }
        }
    }

    /// The next statement, which must be the last.
    pub fn only_statement(&mut self) -> Result<Statement<'a>> {
        let statement = self.statement()?;
        if self.is_finished() { Ok(statement) } else { Err(self.syntax_error()) }
    }

    fn statement_body(&mut self) -> Result<Statement<'a>> {
        let rule = match self.token.kind {
            TokenKind::Keyword(SELECT) => Self::select,
            TokenKind::Keyword(INSERT) => Self::insert,
            TokenKind::Keyword(UPDATE) => Self::update,
            TokenKind::Keyword(DELETE) => Self::delete,
            TokenKind::Keyword(BEGIN) => Self::begin,
            TokenKind::Keyword(START) => Self::start_transaction,
            TokenKind::Keyword(COMMIT) => Self::commit,
            TokenKind::Keyword(ROLLBACK) => Self::rollback,
            TokenKind::Keyword(CREATE) => Self::create,
            TokenKind::Keyword(DROP) => Self::drop,
            TokenKind::Keyword(USE) => Self::use_database,
            TokenKind::Keyword(SET) => Self::set,
            TokenKind::Keyword(KILL) => Self::kill,
            TokenKind::Keyword(SHOW) => Self::show,
            TokenKind::Keyword(DESCRIBE | DESC) => Self::describe,
            TokenKind::Keyword(
                ALTER | ANALYZE | CALL | CHECK | DEALLOCATE | DO | EXECUTE | EXPLAIN | FLUSH | GRANT | LOAD
                | LOCK | OPTIMIZE | PREPARE | RELEASE | RENAME | REPLACE | REVOKE | SAVEPOINT | TRUNCATE
                | UNLOCK | WITH | XA,
            ) => return Err(self.unsupported()),
            _ => return Err(self.syntax_error()),
        };
        self.advance();
        rule(self)
    }

    /// Moves on, and returns the text of the token that it leaves behind.
    pub(super) fn advance(&mut self) -> &'a [u8] {
        let text = self.token_text();
        self.consumed = self.token.end;
        self.token = self.lexer.next();
        text
    }

    pub(super) fn token_text(&self) -> &'a [u8] {
        &self.text[self.token.start..self.token.end]
    }

    /// The kinds of the tokens after the current one.
    pub(super) fn ahead<const N: usize>(&self) -> [TokenKind; N] {
        let mut lexer = self.lexer.clone();
        std::array::from_fn(|_| lexer.next().kind)
    }

    pub(super) fn at(&self, keyword: Keyword) -> bool {
        self.token.kind == TokenKind::Keyword(keyword)
    }

    pub(super) fn at_mark(&self, mark: u8) -> bool {
        self.token.kind == TokenKind::Mark(mark)
    }

    pub(super) fn at_name(&self) -> bool {
        match self.token.kind {
            TokenKind::Word | TokenKind::Quoted => true,
            TokenKind::Keyword(keyword) => !keyword.is_reserved(),
            _ => false,
        }
    }

    pub(super) fn eat_kind(&mut self, kind: TokenKind) -> bool {
        let found = self.token.kind == kind;
        if found {
            self.advance();
        }
        found
    }

    pub(super) fn eat(&mut self, keyword: Keyword) -> bool {
        self.eat_kind(TokenKind::Keyword(keyword))
    }

    pub(super) fn eat_mark(&mut self, mark: u8) -> bool {
        self.eat_kind(TokenKind::Mark(mark))
    }

    /// If the first keyword is there, the others must follow it.
    pub(super) fn eat_phrase(&mut self, phrase: &[Keyword]) -> Result<bool> {
        let found = self.eat(phrase[0]);
        if found {
            phrase[1..].iter().try_for_each(|&keyword| self.expect(keyword))?;
        }
        Ok(found)
    }

    pub(super) fn expect(&mut self, keyword: Keyword) -> Result<()> {
        if self.eat(keyword) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub(super) fn expect_mark(&mut self, mark: u8) -> Result<()> {
        if self.eat_mark(mark) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// One or more of `rule`, with commas between.
    pub(super) fn list<T>(&mut self, mut rule: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = Vec::new();
        loop {
            self.count_node()?;
            items.push(rule(self)?);
            if !self.eat_mark(b',') {
                return Ok(items);
            }
        }
    }

    /// Zero or more of `rule`, with commas between and parentheses around.
    pub(super) fn tuple<T>(&mut self, rule: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect_mark(b'(')?;
        let items = if self.at_mark(b')') { Vec::new() } else { self.list(rule)? };
        self.expect_mark(b')')?;
        Ok(items)
    }

    pub(super) fn name(&mut self) -> Result<Name<'a>> {
        if self.at_name() { self.any_word() } else { Err(self.unexpected()) }
    }

    /// A name in a place where reserved words are allowed too, such as after a dot.
    pub(super) fn any_word(&mut self) -> Result<Name<'a>> {
        let quoted = self.token.kind == TokenKind::Quoted;
        if !quoted && !matches!(self.token.kind, TokenKind::Word | TokenKind::Keyword(_)) {
            return Err(self.syntax_error());
        }
        let bytes = self.advance();
        let word = str::from_utf8(bytes).map_err(|_| Error::invalid_name(&quote(bytes)))?;
        let name = match quoted.then(|| &word[1..word.len() - 1]) {
            Some(inner) if inner.contains('`') => Cow::Owned(inner.replace("``", "`")),
            inner => Cow::Borrowed(inner.unwrap_or(word)),
        };
        if name.len() > MAX_NAME_CHARS && name.chars().count() > MAX_NAME_CHARS {
            return Err(Error::name_too_long(&name));
        }
        Ok(name)
    }

    /// A word or a string: how character sets, engines and aliases may be written.
    pub(super) fn word_or_string(&mut self) -> Result<Name<'a>> {
        match self.string() {
            Some(string) => Ok(String::from_utf8_lossy(&string).into_owned().into()),
            None => self.any_word(),
        }
    }

    pub(super) fn table_name(&mut self) -> Result<TableName<'a>> {
        let first = self.name()?;
        Ok(if self.eat_mark(b'.') {
            TableName { database: Some(first), table: self.any_word()? }
        } else {
            TableName { database: None, table: first }
        })
    }

    /// A string, joined with any that follow it.
    pub(super) fn string(&mut self) -> Option<Cow<'a, [u8]>> {
        let TokenKind::String { escaped } = self.token.kind else { return None };
        let mut string = lexer::unquote(self.advance(), escaped);
        while let TokenKind::String { escaped } = self.token.kind {
            string.to_mut().extend_from_slice(&lexer::unquote(self.advance(), escaped));
        }
        Some(string)
    }

    pub(super) fn expect_string(&mut self) -> Result<Cow<'a, [u8]>> {
        self.string().ok_or_else(|| self.syntax_error())
    }

    pub(super) fn unsigned(&mut self) -> Result<u64> {
        let number = self.token_as_unsigned().ok_or_else(|| self.syntax_error())?;
        self.advance();
        Ok(number)
    }

    pub(super) fn token_as_unsigned(&self) -> Option<u64> {
        (self.token.kind == TokenKind::Integer).then(|| lexer::unsigned(self.token_text()))?
    }

    /// The error for a token that has no place here: 1235 if it begins something that MySQL has.
    pub(super) fn unexpected(&self) -> Error {
        match self.token.kind {
            TokenKind::Keyword(
                AUTO_INCREMENT | BINARY | CASE | CHAIN | CHECK | COLLATE | CONVERT | CROSS | DELAYED
                | DISTINCT | EXCEPT | EXISTS | FORCE | FOREIGN | FULLTEXT | GENERATED | GROUP | HAVING
                | HIGH_PRIORITY | IGNORE | INDEX | INNER | INTERSECT | INTERVAL | INTO | JOIN | LEFT | LIKE
                | LOCK | LOW_PRIORITY | NATURAL | NOWAIT | ON | OVER | PARTITION | REFERENCES | REGEXP
                | RELEASE | RETURNING | RIGHT | RLIKE | SKIP | SPATIAL | STRAIGHT_JOIN | TO | UNION | UNIQUE
                | UNSIGNED | USE | USING | WAIT | XOR | ZEROFILL,
            )
            | TokenKind::Mark(b'&' | b'|' | b'^' | b'~' | b'@')
            | TokenKind::OtherOperator => self.unsupported(),
            TokenKind::Keyword(SELECT) if self.text[..self.consumed].ends_with(b"(") => self.unsupported(),
            _ => self.syntax_error(),
        }
    }

    /// Quotes the statement from its verb, leaving out the middle if the trouble is further on.
    pub(super) fn unsupported(&self) -> Error {
        if self.is_finished() {
            return self.syntax_error();
        }
        let before = &self.text[self.verb.start..self.token.start];
        let (before, gap) = match before.len() {
            0..=LEAD_BYTES => (before, ""),
            _ => (&self.text[self.verb.start..self.verb.end], " ... "),
        };
        Error::unsupported(format_args!("{}{gap}{}", quote(before), self.excerpt()))
    }

    pub(super) fn syntax_error(&self) -> Error {
        let line = 1 + memchr::memchr_iter(b'\n', &self.text[..self.token.start]).count();
        Error::syntax(&self.excerpt(), line)
    }

    fn excerpt(&self) -> Cow<'a, str> {
        let rest = &self.text[self.token.start..];
        String::from_utf8_lossy(&rest[..rest.len().min(EXCERPT_BYTES)])
    }
}
