//! Expressions, by precedence climbing.

use super::ast::{
    Aggregate, Arithmetic, ColumnName, Comparison, Expr, ExprKind, Function, Listed, TableName, Unary,
};
use super::keyword::Keyword::*;
use super::lexer::{self, TokenKind};
use super::parser::Parser;
use crate::Value;
use crate::error::{Error, Result};
use crate::limits::work;

/// The deepest nesting of an expression. Parsing, binding, evaluating and dropping all recurse, on a stack of
/// 2 MiB. Chains of `AND` and `OR` are flat and do not count.
const MAX_HEIGHT: u16 = 128;

/// Bounds a statement's tree to a few hundred MB, whatever a 64 MiB packet holds. There is room
/// for the largest transaction: 100,000 rows of 20 columns. List items count beside their values.
const MAX_NODES: usize = 4_400_000;

/// The protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// How tightly an operator binds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Or,
    And,
    Not,
    Comparison,
    Predicate,
    Sum,
    Product,
    Sign,
}

enum Infix {
    Chain(Listed),
    Compare(Comparison),
    Is,
    Predicate,
    Arithmetic(Arithmetic),
}

fn infix(kind: TokenKind) -> Option<(Level, Infix)> {
    let compare = |comparison| (Level::Comparison, Infix::Compare(comparison));
    Some(match kind {
        TokenKind::Keyword(OR) => (Level::Or, Infix::Chain(Listed::Or)),
        TokenKind::Keyword(AND) => (Level::And, Infix::Chain(Listed::And)),
        TokenKind::Keyword(IS) => (Level::Comparison, Infix::Is),
        TokenKind::Mark(b'=') => compare(Comparison::Equal),
        TokenKind::Mark(b'<') => compare(Comparison::Less),
        TokenKind::Mark(b'>') => compare(Comparison::Greater),
        TokenKind::NotEqual => compare(Comparison::NotEqual),
        TokenKind::LessOrEqual => compare(Comparison::LessOrEqual),
        TokenKind::GreaterOrEqual => compare(Comparison::GreaterOrEqual),
        TokenKind::NullSafeEqual => compare(Comparison::NullSafeEqual),
        TokenKind::Keyword(NOT | IN | BETWEEN) => (Level::Predicate, Infix::Predicate),
        TokenKind::Mark(b'+') => (Level::Sum, Infix::Arithmetic(Arithmetic::Add)),
        TokenKind::Mark(b'-') => (Level::Sum, Infix::Arithmetic(Arithmetic::Subtract)),
        TokenKind::Mark(b'*') => (Level::Product, Infix::Arithmetic(Arithmetic::Multiply)),
        TokenKind::Mark(b'/') => (Level::Product, Infix::Arithmetic(Arithmetic::Divide)),
        TokenKind::Keyword(DIV) => (Level::Product, Infix::Arithmetic(Arithmetic::Quotient)),
        TokenKind::Mark(b'%') | TokenKind::Keyword(MOD) => {
            (Level::Product, Infix::Arithmetic(Arithmetic::Remainder))
        }
        _ => return None,
    })
}

impl<'a> Parser<'a> {
    pub(super) fn expr(&mut self) -> Result<Expr<'a>> {
        self.expr_from(Level::Or)
    }

    /// An expression, or the word `DEFAULT`.
    pub(super) fn expr_or_default(&mut self) -> Result<Expr<'a>> {
        let start = self.token.start;
        if self.eat(DEFAULT) { self.node(start, ExprKind::Default) } else { self.expr() }
    }

    /// An expression whose operators all bind at least as tightly as `lowest`.
    fn expr_from(&mut self, lowest: Level) -> Result<Expr<'a>> {
        if self.nesting >= MAX_HEIGHT {
            return Err(too_deep());
        }
        self.nesting += 1;
        let expr = self.climb(lowest);
        self.nesting -= 1;
        expr
    }

    fn climb(&mut self, lowest: Level) -> Result<Expr<'a>> {
        let start = self.token.start;
        let mut left = self.prefix(lowest)?;
        while let Some((level, infix)) = infix(self.token.kind).filter(|(level, _)| *level >= lowest) {
            let kind = match infix {
                Infix::Chain(chain) => self.chain(chain, left)?,
                Infix::Is => self.is_null(start, left)?,
                Infix::Predicate => self.predicate(start, left)?,
                Infix::Compare(comparison) => {
                    self.advance();
                    ExprKind::Compare(comparison, Box::new([left, self.expr_from(Level::Predicate)?]))
                }
                Infix::Arithmetic(operator) => {
                    self.advance();
                    let tighter = if level == Level::Sum { Level::Product } else { Level::Sign };
                    ExprKind::Arithmetic(operator, Box::new([left, self.expr_from(tighter)?]))
                }
            };
            left = self.node(start, kind)?;
        }
        Ok(left)
    }

    fn chain(&mut self, chain: Listed, first: Expr<'a>) -> Result<ExprKind<'a>> {
        let (keyword, tighter) = if chain == Listed::Or { (OR, Level::And) } else { (AND, Level::Not) };
        let mut terms = vec![first];
        while self.eat(keyword) {
            terms.push(self.expr_from(tighter)?);
        }
        Ok(ExprKind::List(chain, terms))
    }

    fn is_null(&mut self, start: usize, subject: Expr<'a>) -> Result<ExprKind<'a>> {
        self.advance();
        let negated = self.eat(NOT);
        if self.at(TRUE) || self.at(FALSE) {
            return Err(Error::unsupported("IS TRUE and IS FALSE"));
        }
        self.expect(NULL)?;
        self.negate_if(negated, start, ExprKind::Unary(Unary::IsNull, Box::new(subject)))
    }

    /// `[NOT] IN (..)` or `[NOT] BETWEEN .. AND ..`.
    fn predicate(&mut self, start: usize, subject: Expr<'a>) -> Result<ExprKind<'a>> {
        let negated = self.eat(NOT);
        let kind = if self.eat(BETWEEN) {
            let low = self.expr_from(Level::Predicate)?;
            self.expect(AND)?;
            ExprKind::List(Listed::Between, vec![subject, low, self.expr_from(Level::Predicate)?])
        } else {
            self.expect(IN)?;
            self.expect_mark(b'(')?;
            let mut arguments = self.list(Self::expr)?;
            self.expect_mark(b')')?;
            if matches!(infix(self.token.kind), Some((_, Infix::Arithmetic(_)))) {
                return Err(self.syntax_error());
            }
            arguments.insert(0, subject);
            ExprKind::List(Listed::In, arguments)
        };
        self.negate_if(negated, start, kind)
    }

    fn negate_if(&mut self, negated: bool, start: usize, kind: ExprKind<'a>) -> Result<ExprKind<'a>> {
        Ok(if negated { ExprKind::Unary(Unary::Not, Box::new(self.node(start, kind)?)) } else { kind })
    }

    fn prefix(&mut self, lowest: Level) -> Result<Expr<'a>> {
        let start = self.token.start;
        let kind = match self.token.kind {
            TokenKind::Keyword(NOT) if lowest <= Level::Not => {
                ExprKind::Unary(Unary::Not, self.operand(Level::Not)?)
            }
            TokenKind::Mark(b'!') => ExprKind::Unary(Unary::Not, self.operand(Level::Sign)?),
            TokenKind::Mark(b'-') => ExprKind::Unary(Unary::Negate, self.operand(Level::Sign)?),
            TokenKind::Mark(b'+') => self.operand(Level::Sign)?.kind,
            TokenKind::Mark(b'(') => {
                let inner = self.operand(Level::Or)?;
                if self.at_mark(b',') {
                    return Err(Error::unsupported("row constructors"));
                }
                self.expect_mark(b')')?;
                inner.kind
            }
            _ => self.primary()?,
        };
        self.node(start, kind)
    }

    /// What follows the current token.
    fn operand(&mut self, lowest: Level) -> Result<Box<Expr<'a>>> {
        self.advance();
        self.expr_from(lowest).map(Box::new)
    }

    fn primary(&mut self) -> Result<ExprKind<'a>> {
        if let Some(literal) = self.literal()? {
            return Ok(literal);
        }
        match self.token.kind {
            TokenKind::Mark(b'?') => self.parameter().map(ExprKind::Parameter),
            TokenKind::SystemVariable => {
                self.system_variable().map(|(name, global)| ExprKind::Variable { name, global })
            }
            TokenKind::Keyword(CURRENT_USER) => {
                self.advance();
                if self.at_mark(b'(') {
                    self.call("user")
                } else {
                    Ok(ExprKind::Call(Function::User, Vec::new()))
                }
            }
            TokenKind::Keyword(IF | MOD | REPLACE | CHAR | DEFAULT)
                if self.ahead() == [TokenKind::Mark(b'(')] =>
            {
                Err(self.unsupported())
            }
            _ if self.is_at_unsupported_word() => Err(self.unsupported()),
            _ => {
                let first = self.name()?;
                if self.at_mark(b'(') {
                    self.call(&first)
                } else {
                    self.column_after(first).map(ExprKind::Column)
                }
            }
        }
    }

    /// Whether the token would pass for a column's name here, and is a literal, a function or an option in MariaDB.
    fn is_at_unsupported_word(&self) -> bool {
        const WORDS: &str = "current_date current_role current_time current_timestamp distinctrow localtime localtimestamp \
            sql_big_result sql_buffer_result sql_cache sql_calc_found_rows sql_no_cache sql_small_result utc_date utc_time \
            utc_timestamp";
        let word = self.token_text();
        match (self.token.kind, word) {
            (TokenKind::Keyword(DATE | TIME | TIMESTAMP), _) => {
                matches!(self.ahead(), [TokenKind::String { .. }])
            }
            (TokenKind::Word, [b'b' | b'B']) => self.text.get(self.token.end) == Some(&b'\''),
            (TokenKind::Word, [b'0', b'b', bits @ ..]) => bits.iter().all(|bit| b"01".contains(bit)),
            (TokenKind::Word, _) if word.len() >= "utc_date".len() => {
                WORDS.split(' ').any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
            }
            _ => false,
        }
    }

    pub(super) fn literal(&mut self) -> Result<Option<ExprKind<'a>>> {
        let value = match self.token.kind {
            TokenKind::String { .. } => {
                return Ok(self.string().map(|string| ExprKind::Literal(Value::Bytes(string))));
            }
            TokenKind::Hex => return Ok(Some(ExprKind::Binary(lexer::unhex(self.advance()).into()))),
            TokenKind::Word if matches!(self.token_text(), [b'_', ..] | [b'N' | b'n']) => {
                return self.introduced_string();
            }
            kind @ (TokenKind::Integer | TokenKind::Decimal) => {
                lexer::number(kind, self.token_text()).ok_or_else(|| self.unsupported())?
            }
            TokenKind::Float => Value::parse_double(self.token_text())?,
            TokenKind::Keyword(NULL) => Value::Null,
            TokenKind::Keyword(TRUE) => Value::Int(1),
            TokenKind::Keyword(FALSE) => Value::Int(0),
            _ => return Ok(None),
        };
        self.advance();
        Ok(Some(ExprKind::Literal(value)))
    }

    /// `_binary '..'`, `_utf8mb4 '..'` or `N'..'`.
    fn introduced_string(&mut self) -> Result<Option<ExprKind<'a>>> {
        if !matches!(self.ahead(), [TokenKind::String { .. } | TokenKind::Hex]) {
            return Ok(None);
        }
        let (binary, is_narrow) = match &self.token_text().to_ascii_lowercase()[..] {
            b"_binary" => (true, false),
            b"_utf8mb4" => (false, false),
            b"_utf8" | b"_utf8mb3" | b"n" => (false, true),
            _ => return Err(self.unsupported()),
        };
        self.advance();
        let bytes = self.string().unwrap_or_else(|| lexer::unhex(self.advance()).into());
        if is_narrow && bytes.iter().any(|&byte| byte >= 0xf0) {
            return Err(Error::unsupported(
                "a character of four bytes in N'...' or _utf8'...'; write a plain literal",
            ));
        }
        Ok(Some(if binary { ExprKind::Binary(bytes) } else { ExprKind::Literal(Value::Bytes(bytes)) }))
    }

    pub(super) fn parameter(&mut self) -> Result<usize> {
        let index = self.parameters.ok_or_else(|| self.syntax_error())?;
        if index == MAX_PARAMETERS {
            return Err(Error::too_many_parameters());
        }
        self.parameters = Some(index + 1);
        self.advance();
        Ok(index)
    }

    pub(super) fn column_name(&mut self) -> Result<ColumnName<'a>> {
        let first = self.name()?;
        self.column_after(first)
    }

    fn column_after(&mut self, first: super::ast::Name<'a>) -> Result<ColumnName<'a>> {
        if !self.eat_mark(b'.') {
            return Ok(ColumnName { qualifier: None, column: first });
        }
        let second = self.any_word()?;
        let (database, table, column) =
            if self.eat_mark(b'.') { (Some(first), second, self.any_word()?) } else { (None, first, second) };
        Ok(ColumnName { qualifier: Some(Box::new(TableName { database, table })), column })
    }

    fn call(&mut self, name: &str) -> Result<ExprKind<'a>> {
        let (function, arity) = match &*name.to_ascii_lowercase() {
            "count" => return self.aggregate(Aggregate::Count),
            "sum" => return self.aggregate(Aggregate::Sum),
            "min" => return self.aggregate(Aggregate::Min),
            "max" => return self.aggregate(Aggregate::Max),
            "coalesce" => return Ok(ExprKind::List(Listed::Coalesce, self.arguments(name, 1, usize::MAX)?)),
            "ifnull" => return Ok(ExprKind::List(Listed::Coalesce, self.arguments(name, 2, 2)?)),
            "concat" => return Ok(ExprKind::List(Listed::Concat, self.arguments(name, 1, usize::MAX)?)),
            "length" => {
                return Ok(ExprKind::Unary(Unary::Length, Box::new(self.arguments(name, 1, 1)?.remove(0))));
            }
            "database" | "schema" => (Function::Database, 0),
            "user" => (Function::User, 0),
            "version" => (Function::Version, 0),
            "connection_id" => (Function::ConnectionId, 0),
            "synod_txn_id" => (Function::TxnId, 0),
            "synod_txn_status" => (Function::TxnStatus, 1),
            "synod_position" => (Function::Position, 0),
            "synod_last_commit" => (Function::LastCommit, 0),
            "synod_role" => (Function::Role, 0),
            _ => return Err(Error::unsupported(format_args!("the function {name}"))),
        };
        Ok(ExprKind::Call(function, self.arguments(name, arity, arity)?))
    }

    fn arguments(&mut self, function: &str, fewest: usize, most: usize) -> Result<Vec<Expr<'a>>> {
        let arguments = self.tuple(Self::expr)?;
        if (fewest..=most).contains(&arguments.len()) {
            Ok(arguments)
        } else {
            Err(Error::argument_count(function))
        }
    }

    fn aggregate(&mut self, aggregate: Aggregate) -> Result<ExprKind<'a>> {
        self.expect_mark(b'(')?;
        let every_row = aggregate == Aggregate::Count && self.eat_mark(b'*');
        let argument = if every_row { None } else { Some(Box::new(self.expr()?)) };
        self.expect_mark(b')')?;
        if self.at(OVER) { Err(self.unsupported()) } else { Ok(ExprKind::Aggregate(aggregate, argument)) }
    }

    /// Makes a node of everything from `start` to here.
    pub(super) fn node(&mut self, start: usize, kind: ExprKind<'a>) -> Result<Expr<'a>> {
        let children = match &kind {
            ExprKind::Unary(_, child) | ExprKind::Aggregate(_, Some(child)) => std::slice::from_ref(&**child),
            ExprKind::Arithmetic(_, pair) | ExprKind::Compare(_, pair) => &pair[..],
            ExprKind::List(_, children) | ExprKind::Call(_, children) => children,
            _ => &[],
        };
        let height = children.iter().map(|child| child.height + 1).max().unwrap_or(0);
        if height > MAX_HEIGHT {
            return Err(too_deep());
        }
        self.count_node()?;
        Ok(Expr { kind, text: &self.text[start..self.consumed], height })
    }

    pub(super) fn count_node(&mut self) -> Result<()> {
        self.nodes += 1;
        if self.nodes > MAX_NODES {
            return Err(Error::unsupported("a statement of over two million values; split it"));
        }
        work::allocate(size_of::<Expr<'_>>())
    }
}

fn too_deep() -> Error {
    Error::unsupported(format_args!("expressions nested more than {MAX_HEIGHT} deep"))
}
