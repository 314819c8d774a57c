//! Resolves the names in an expression and checks its types.

use std::borrow::Cow;

use synod_transactions::{Collation, Table};

use super::expr::{Written, order_of_like};
use super::types::{Class, Typed};
use super::{Binding, Context, Expr, NAME_COMPARISON, Scope, same_column};
use crate::error::{Error, Result};
use crate::limits::work;
use crate::syntax::Parameters;
use crate::syntax::ast::{
    self, Aggregate, ColumnName, Comparison, ExprKind, Function, Listed, TableName, Unary,
};
use crate::value::{Number, Strictness};
use crate::{ColumnType, Decimal, Value};

/// The most parameters in an `IN` list of a plan for any values. They are compared one by one, whereas
/// constants are sorted and searched.
const MAX_UNSORTED: usize = 16;

/// A value that a statement works out once, and that its expressions then refer to by index.
#[derive(Debug)]
pub enum Register<'q> {
    /// A function call, which the session evaluates before any row is read. The argument uses earlier
    /// registers only.
    Call(Function, Option<Expr<'q>>),
    /// An aggregate, whose value is known after the last row, and the collation of its argument.
    Aggregate(Aggregate, Option<Expr<'q>>, Collation),
}

pub struct Binder<'c, 'q> {
    pub context: &'c Context<'c, 'q>,
    /// The table whose columns are in scope, and its alias.
    pub source: Option<(&'c Table, Option<&'q str>)>,
    /// The clause that is being bound, which errors name.
    pub clause: &'static str,
    pub allows_aggregates: bool,
    /// Whether a column has been used outside any aggregate.
    pub saw_plain_column: bool,
    /// How many of a row's leading columns the statement needs.
    pub width: usize,
    pub registers: Vec<Register<'q>>,
    /// The number that follows the last parameter bound.
    next_parameter: usize,
    /// Whether a literal has named its character set, and so that set's usual collation.
    saw_introducer: bool,
}

impl<'c, 'q> Binder<'c, 'q> {
    pub fn new(context: &'c Context<'c, 'q>, source: Option<(&'c Table, Option<&'q str>)>) -> Self {
        let (clause, registers) = ("field list", Vec::new());
        Self {
            context,
            source,
            clause,
            allows_aggregates: false,
            saw_plain_column: false,
            width: 0,
            registers,
            next_parameter: 0,
            saw_introducer: false,
        }
    }

    pub fn bind(&mut self, expr: &'q ast::Expr<'q>) -> Result<Typed<'q>> {
        work::allocate(2 * size_of::<Typed<'_>>())?;
        match &expr.kind {
            ExprKind::Literal(value) => {
                let first = expr.text.iter().find(|byte| !b"( ".contains(byte));
                self.saw_introducer |= matches!((value, first), (Value::Bytes(_), Some(b'N' | b'n' | b'_')));
                Ok(Typed::constant(value.borrowed()))
            }
            ExprKind::Binary(bytes) => Ok(Typed {
                expr: Expr::Constant(Value::Bytes(Cow::Borrowed(bytes))),
                kind: ColumnType::VarBinary(bytes.len() as u32),
            }),
            ExprKind::Parameter(index) => Ok(self.parameter(*index)),
            ExprKind::Variable { .. } if matches!(self.context.parameters, Binding::TypesOf(_)) => {
                Err(needs_values())
            }
            ExprKind::Variable { name, global } => {
                let value = self.context.variables.variable(name, *global)?;
                work::allocate(value.string_bytes())?;
                Ok(match value {
                    Value::Bytes(_) => Typed { kind: ColumnType::of(&value), expr: Expr::Setting(value) },
                    _ => Typed::constant(value),
                })
            }
            ExprKind::Column(name) => self.resolve(name).map(|index| self.column(index)),
            ExprKind::Default => Err(Error::unsupported("DEFAULT here")),
            ExprKind::Unary(Unary::Negate, operand) => self.negation(operand),
            ExprKind::Unary(operator, operand) => unary(*operator, self.bind(operand)?),
            ExprKind::Arithmetic(operator, pair) => {
                let (left, right) = (self.operand(&pair[0])?, self.operand(&pair[1])?);
                let kind = ColumnType::arithmetic(*operator, left.kind, right.kind)?;
                let written = Written { text: expr.text, next_parameter: self.next_parameter };
                Ok(Typed {
                    expr: Expr::Arithmetic(*operator, Box::new([left.expr, right.expr]), written),
                    kind,
                })
            }
            ExprKind::Compare(comparison, pair) => self.comparison(*comparison, &pair[0], &pair[1]),
            ExprKind::List(Listed::In, list) if let [left, right] = &list[..] => {
                self.comparison(Comparison::Equal, left, right)
            }
            ExprKind::List(Listed::Coalesce, list) if list.iter().any(calculates_with_null) => {
                Err(Error::unsupported("arithmetic on the literal NULL inside COALESCE; write NULL alone"))
            }
            ExprKind::List(operator, list) => {
                let mut list = list.iter().map(|item| self.bind(item)).collect::<Result<Vec<_>>>()?;
                if !matches!(operator, Listed::And | Listed::Or) {
                    self.check_repertoire(&list)?;
                }
                let mut is_doubtful = false;
                if matches!(operator, Listed::In | Listed::Between) {
                    list[1..].iter().try_for_each(|item| self.check_constants(&list[0], item))?;
                    is_doubtful = self.has_unknown_collation(&list)?;
                    self.collate(&mut list, *operator == Listed::Between)?;
                }
                listed(*operator, list).map(|typed| guarded(typed, is_doubtful))
            }
            ExprKind::Call(function, arguments) => self.call(*function, arguments.first()),
            ExprKind::Aggregate(aggregate, argument) => self.aggregate(*aggregate, argument.as_deref()),
        }
    }

    /// Binds an operand of arithmetic. A parameter that is `NULL` must not make the result approximate, as the literal does.
    fn operand(&mut self, expr: &'q ast::Expr<'q>) -> Result<Typed<'q>> {
        let mut typed = self.bind(expr)?;
        let has_value = !matches!(self.context.parameters, Binding::Unknown);
        if has_value && typed.kind == ColumnType::Null && matches!(expr.kind, ExprKind::Parameter(_)) {
            typed.kind = ColumnType::BigInt;
        }
        Ok(typed)
    }

    /// The negative of a constant that is computed and below zero is a decimal, so that it cannot overflow.
    fn negation(&mut self, operand: &'q ast::Expr<'q>) -> Result<Typed<'q>> {
        let before = (self.registers.len(), self.next_parameter);
        let mut typed = self.operand(operand)?;
        let is_computed = matches!(typed.expr, Expr::Arithmetic(..)) && typed.expr.is_constant();
        if is_computed && typed.kind.class() == Class::Int && self.registers.len() == before.0 {
            if matches!(self.context.parameters, Binding::TypesOf(_)) && self.next_parameter != before.1 {
                return Err(needs_values());
            }
            let scope = Scope::new(&Parameters::NONE, &[], Strictness::Lenient);
            if let Ok(Value::Int(int @ ..0)) = typed.expr.evaluate(scope) {
                typed = Typed::constant(Value::Decimal(Decimal::new(int.into(), 0)));
            }
        }
        unary(Unary::Negate, typed)
    }

    fn comparison(
        &mut self,
        comparison: Comparison,
        left: &'q ast::Expr<'q>,
        right: &'q ast::Expr<'q>,
    ) -> Result<Typed<'q>> {
        let mut pair = [self.bind(left)?, self.bind(right)?];
        pair[0].kind.meets(pair[1].kind)?;
        self.check_constants(&pair[0], &pair[1])?;
        self.check_repertoire(&pair)?;
        let is_doubtful = self.has_unknown_collation(&pair)?;
        self.collate(&mut pair, comparison.is_of_order())?;
        // Only exact numbers are compared without a quotient's spare digits.
        let is_approximate = pair.iter().any(|it| it.kind.class() == Class::Double);
        let compared = |typed: Typed<'q>| match typed.expr {
            Expr::Constant(_) | Expr::Parameter(_) => typed.expr,
            _ if is_approximate => typed.expr,
            _ => typed.shown(),
        };
        Ok(guarded(logical(Expr::Compare(comparison, Box::new(pair.map(compared)))), is_doubtful))
    }

    /// Has the first operand compare with the others by the collation of their columns.
    fn collate(&self, operands: &mut [Typed<'q>], for_order: bool) -> Result<()> {
        if operands.iter().any(|typed| typed.kind.class().is_number()) {
            return Ok(());
        }
        let collation = self.collation(operands)?.unwrap_or_default();
        if collation == Collation::Bytes {
            return Ok(());
        }
        if operands.len() > 1 + MAX_UNSORTED && matches!(self.context.parameters, Binding::TypesOf(_)) {
            return Err(needs_values());
        }
        // A key can only be a padded `CHAR`, which has no last blanks. It stays as it is, so that its rows can be sought.
        let is_key = |typed: &Typed<'_>| matches!((&typed.expr, self.source), (Expr::Column(index), Some((table, _))) if table.key.contains(index));
        let has_key = operands.iter().any(is_key);
        for typed in operands.iter_mut().filter(|typed| !is_key(typed)) {
            typed.expr = match std::mem::replace(&mut typed.expr, Expr::Constant(Value::Null)) {
                Expr::Constant(value) if has_key => Expr::Constant(value.trimmed(for_order)?),
                Expr::Constant(value) => Expr::Constant(value.sort_key(collation)?.into_owned()),
                expr if has_key => Expr::Trim { for_order, operand: Box::new(expr) },
                expr => Expr::SortKey(collation, Box::new(expr)),
            };
        }
        Ok(())
    }

    /// Text that is made of literals and numbers has the collation of the literals, which may be one that the store lacks.
    fn has_unknown_collation(&self, operands: &[Typed<'q>]) -> Result<bool> {
        let is_text = operands.iter().all(|typed| matches!(typed.kind.class(), Class::Null | Class::Text))
            && operands.iter().any(|typed| typed.kind.class() == Class::Text);
        if !is_text || self.collation(operands)?.is_some() {
            Ok(false)
        } else if matches!(self.context.parameters, Binding::TypesOf(_)) {
            Err(needs_values())
        } else {
            Ok(self.saw_introducer || self.context.variables.has_other_collation())
        }
    }

    /// The columns, literals and calls that these values are put together from.
    fn sources<'e>(&'e self, operands: &'e [Typed<'q>]) -> Vec<&'e Expr<'q>> {
        let (mut open, mut sources) = (Vec::from_iter(operands.iter().map(|typed| &typed.expr)), Vec::new());
        while let Some(expr) = open.pop() {
            match expr {
                Expr::List(Listed::Concat | Listed::Coalesce, list) => open.extend(list),
                Expr::Widen(_, operand) => open.push(operand),
                Expr::Register(index) => match &self.registers[*index] {
                    Register::Aggregate(Aggregate::Min | Aggregate::Max, argument, _) => {
                        open.extend(argument)
                    }
                    _ => sources.push(expr),
                },
                _ => sources.push(expr),
            }
        }
        sources
    }

    fn is_servers_own(&self, source: &Expr<'_>) -> bool {
        use Function::{Database, User, Version};
        matches!(source, Expr::Setting(_))
            || matches!(source, Expr::Register(index) if matches!(self.registers[*index], Register::Call(Database | User | Version, _)))
    }

    /// MariaDB keeps its own strings in `utf8mb3`. A literal that yields to one loses each character of four bytes, or gets 1267.
    fn check_repertoire(&self, operands: &[Typed<'q>]) -> Result<()> {
        let columns = self.source.map_or(&[][..], |(table, _)| &table.columns[..]);
        let has_strings = |source: &&Expr<'_>| matches!(source, Expr::Column(index) if ColumnType::stored(columns[*index].kind).class() >= Class::Text);
        let sources = self.sources(operands);
        if !sources.iter().any(|source| self.is_servers_own(source)) || sources.iter().any(has_strings) {
            return Ok(());
        }
        sources.into_iter().try_for_each(|source| match source {
            Expr::Parameter(_) => Err(needs_values()),
            Expr::Constant(Value::Bytes(text)) if text.iter().any(|&byte| byte >= 0xf0) => {
                Err(Error::unsupported("a character of four bytes beside DATABASE(), USER(), VERSION() or a variable; select that by itself"))
            }
            _ => Ok(()),
        })
    }

    /// The collation of the columns whose strings make up these values. A literal yields to a column, and text to binary.
    /// The server's own strings ignore case, and yield only to a column.
    fn collation(&self, operands: &[Typed<'q>]) -> Result<Option<Collation>> {
        let columns = self.source.map_or(&[][..], |(table, _)| &table.columns[..]);
        let (mut found, mut is_mixed, mut otherwise) = (None, false, None);
        for expr in self.sources(operands) {
            match expr {
                Expr::Column(index) => {
                    match (ColumnType::stored(columns[*index].kind).class(), columns[*index].collation) {
                        (Class::Binary, _) => return Ok(Some(Collation::Bytes)),
                        (Class::Text, collation) => is_mixed |= *found.get_or_insert(collation) != collation,
                        _ => {}
                    }
                }
                _ if self.is_servers_own(expr) => otherwise = Some(Collation::Usual),
                _ => {}
            }
        }
        if is_mixed {
            return Err(Error::unsupported("comparing columns of different collations; give them the same"));
        }
        Ok(found.or(otherwise))
    }

    /// Refuses a comparison that MariaDB, with no column to go by, would make by other rules than the store's.
    fn check_constants(&self, left: &Typed<'_>, right: &Typed<'_>) -> Result<()> {
        let classes = [left.kind.class(), right.kind.class()];
        let is_doubtful = classes.contains(&Class::Text) && classes.contains(&Class::Decimal);
        if !is_doubtful || !left.expr.is_constant() || !right.expr.is_constant() {
            return Ok(());
        }
        if matches!(self.context.parameters, Binding::TypesOf(_)) {
            return Err(needs_values());
        }
        if let (Expr::Constant(left) | Expr::Setting(left), Expr::Constant(right) | Expr::Setting(right)) =
            (&left.expr, &right.expr)
            && let [Ok(Some(left)), Ok(Some(right))] =
                [left, right].map(|it| Number::of(it, Strictness::Lenient))
            && left.to_double() == right.to_double()
            && left.compare(right)?.is_ne()
        {
            return Err(Error::unsupported(
                "comparing so long a decimal with a string; send both as numbers",
            ));
        }
        Ok(())
    }

    fn parameter(&mut self, index: usize) -> Typed<'q> {
        self.next_parameter = index + 1;
        match self.context.parameters {
            Binding::Unknown => Typed::constant(Value::Null),
            Binding::Values(values) => Typed::constant(values[index].borrowed()),
            Binding::TypesOf(values) => {
                Typed { expr: Expr::Parameter(index), kind: ColumnType::of(&values[index]) }
            }
        }
    }

    /// Whether `name` is a way to refer to the table in scope.
    pub fn is_source(&self, name: &TableName<'_>) -> bool {
        self.source.is_some_and(|(table, alias)| {
            name.table == alias.unwrap_or(&table.name)
                && name.database.as_ref().is_none_or(|it| *it == table.database)
        })
    }

    pub fn resolve(&self, name: &ColumnName<'_>) -> Result<usize> {
        let source =
            self.source.filter(|_| name.qualifier.as_ref().is_none_or(|table| self.is_source(table)));
        work::spend(source.map_or(0, |(table, _)| table.columns.len() * NAME_COMPARISON))?;
        let index = source
            .and_then(|(table, _)| table.columns.iter().position(|it| same_column(&it.name, &name.column)));
        index.ok_or_else(|| match &name.qualifier {
            Some(table) => {
                Error::unknown_column(format_args!("{}.{}", table.table, name.column), self.clause)
            }
            None => Error::unknown_column(&name.column, self.clause),
        })
    }

    pub fn column(&mut self, index: usize) -> Typed<'q> {
        let (table, _) = self.source.expect("the column was resolved");
        self.saw_plain_column = true;
        self.width = self.width.max(index + 1);
        Typed { expr: Expr::Column(index), kind: ColumnType::stored(table.columns[index].kind) }
    }

    /// Binds a function's argument, in which aggregates are not allowed.
    fn argument(&mut self, argument: Option<&'q ast::Expr<'q>>) -> Result<Option<Typed<'q>>> {
        let outside = (self.allows_aggregates, self.saw_plain_column);
        self.allows_aggregates = false;
        let typed = argument.map(|argument| self.bind(argument)).transpose();
        (self.allows_aggregates, self.saw_plain_column) = outside;
        typed
    }

    fn call(&mut self, function: Function, argument: Option<&'q ast::Expr<'q>>) -> Result<Typed<'q>> {
        let argument = self.argument(argument)?.map(|typed| typed.expr);
        if argument.as_ref().is_some_and(|argument| !argument.is_constant()) {
            return Err(Error::unsupported("synod_txn_status() of a column"));
        }
        let kind = match function {
            Function::ConnectionId | Function::Position | Function::LastCommit => ColumnType::BigInt,
            _ => ColumnType::VarChar(128),
        };
        Ok(self.register(Register::Call(function, argument), kind))
    }

    fn aggregate(&mut self, aggregate: Aggregate, argument: Option<&'q ast::Expr<'q>>) -> Result<Typed<'q>> {
        if !self.allows_aggregates {
            return Err(Error::misplaced_aggregate());
        }
        let argument = self.argument(argument)?;
        let kind = match (aggregate, &argument) {
            (Aggregate::Count, _) | (_, None) => ColumnType::BigInt,
            // MariaDB makes that a binary string, and with it any `COALESCE` around it.
            (Aggregate::Min | Aggregate::Max, Some(Typed { kind: ColumnType::Null, .. }))
                if !matches!(self.context.parameters, Binding::Unknown) =>
            {
                return Err(Error::unsupported("MIN or MAX of NULL; write NULL alone"));
            }
            (Aggregate::Min | Aggregate::Max, Some(typed)) => typed.kind,
            (Aggregate::Sum, Some(typed)) => {
                ColumnType::computed(typed.kind.numeric()?.class().max(Class::Decimal), typed.kind.scale())
            }
        };
        let collation = if kind.class() >= Class::Text {
            self.collation(argument.as_slice())?.unwrap_or_default()
        } else {
            Collation::Bytes
        };
        Ok(self.register(Register::Aggregate(aggregate, argument.map(|typed| typed.expr), collation), kind))
    }

    fn register(&mut self, register: Register<'q>, kind: ColumnType) -> Typed<'q> {
        self.registers.push(register);
        Typed { expr: Expr::Register(self.registers.len() - 1), kind }
    }
}

/// Says that no one plan serves all values. Clients never see this error.
fn needs_values() -> Error {
    Error::unsupported("a plan that depends on values")
}

/// MariaDB makes a double of that, and shows it with a fixed number of decimals.
fn calculates_with_null(expr: &ast::Expr<'_>) -> bool {
    let has_null = |it: &ast::Expr<'_>| it.kind == ExprKind::Literal(Value::Null) || calculates_with_null(it);
    matches!(&expr.kind, ExprKind::Arithmetic(_, pair) if pair.iter().any(has_null))
}

fn logical(expr: Expr<'_>) -> Typed<'_> {
    Typed { expr, kind: ColumnType::BigInt }
}

fn guarded(comparison: Typed<'_>, is_doubtful: bool) -> Typed<'_> {
    if is_doubtful { logical(Expr::InAnyCollation(Box::new(comparison.expr))) } else { comparison }
}

fn unary(operator: Unary, operand: Typed<'_>) -> Result<Typed<'_>> {
    let (kind, operand) = match operator {
        Unary::IsNull => (ColumnType::BigInt, operand.expr),
        Unary::Length => (ColumnType::BigInt, operand.shown()),
        Unary::Not => operand.kind.numeric().map(|_| (ColumnType::BigInt, operand.expr))?,
        // The type of a negated constant depends on its value.
        Unary::Negate if matches!(operand.expr, Expr::Parameter(_)) => return Err(needs_values()),
        Unary::Negate => {
            if let Expr::Constant(value) = &operand.expr
                && let Some(negated) = value.negated()
            {
                return Ok(Typed::constant(negated));
            }
            (operand.kind.numeric()?, operand.expr)
        }
    };
    Ok(Typed { expr: Expr::Unary(operator, Box::new(operand)), kind })
}

fn listed(operator: Listed, mut list: Vec<Typed<'_>>) -> Result<Typed<'_>> {
    let class = list.iter().map(|item| item.kind.class()).max().unwrap_or(Class::Null);
    let kind = match operator {
        Listed::And | Listed::Or => {
            list.iter().try_fold(ColumnType::BigInt, |kind, term| term.kind.numeric().map(|_| kind))?
        }
        Listed::In | Listed::Between => check_comparable(&list).map(|()| ColumnType::BigInt)?,
        Listed::Concat => ColumnType::computed(class.max(Class::Text), 0),
        Listed::Coalesce => {
            ColumnType::computed(class, list.iter().map(|item| item.kind.scale()).max().unwrap_or(0))
        }
    };
    if operator == Listed::In && list.iter().any(|item| matches!(item.expr, Expr::Parameter(_))) {
        if list.len() > 1 + MAX_UNSORTED || list.iter().any(|item| item.kind.class() != Class::Int) {
            return Err(needs_values());
        }
    } else if operator == Listed::In {
        read_quoted_numbers(&mut list);
        if is_searchable(&list) {
            return Ok(logical(among(list)));
        }
    }
    let as_text = kind.class() >= Class::Text;
    let expr = Expr::List(
        operator,
        list.into_iter().map(|item| if as_text { item.shown() } else { item.expr }).collect(),
    );
    Ok(Typed {
        expr: if operator == Listed::Coalesce { Expr::Widen(class, Box::new(expr)) } else { expr },
        kind,
    })
}

/// MySQL would compare a string with a mixture of strings and numbers by rules of its own.
fn check_comparable(list: &[Typed<'_>]) -> Result<()> {
    let has = |wanted: fn(Class) -> bool| list[1..].iter().any(|item| wanted(item.kind.class()));
    if list[0].kind.class() >= Class::Text && has(Class::is_number) && has(|class| class >= Class::Text) {
        return Err(Error::unsupported("comparing a string with both strings and numbers"));
    }
    list[1..].iter().try_for_each(|item| list[0].kind.meets(item.kind))
}

/// Some drivers quote every value: `id IN ('1', '2')`. Read each once, and not once for every row.
fn read_quoted_numbers(list: &mut [Typed<'_>]) {
    if !matches!(list[0].kind.class(), Class::Int | Class::Decimal) {
        return;
    }
    for item in &mut list[1..] {
        if let Expr::Constant(text @ Value::Bytes(_)) = &item.expr
            && let Ok(Some(Number::Decimal(number))) = Number::of(text, Strictness::Strict)
        {
            *item = Typed::constant(Value::Decimal(number));
        }
    }
}

/// Whether an `IN` list holds only constants that sort the way they compare with its subject.
fn is_searchable(list: &[Typed<'_>]) -> bool {
    let exact = matches!(list[0].kind.class(), Class::Int | Class::Decimal);
    list[1..].iter().all(|item| match item.expr {
        Expr::Constant(Value::Int(_) | Value::Decimal(_)) => exact,
        Expr::Constant(Value::Bytes(_)) => list[0].kind.class() >= Class::Text,
        _ => false,
    })
}

fn among(mut list: Vec<Typed<'_>>) -> Expr<'_> {
    let subject = list.swap_remove(0).expr;
    let constants = list.into_iter().filter_map(|item| match item.expr {
        Expr::Constant(value) => Some(value),
        _ => None,
    });
    let mut sorted: Vec<_> = constants.collect();
    sorted.sort_unstable_by(order_of_like);
    Expr::Among(Box::new(subject), sorted)
}
