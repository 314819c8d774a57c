//! Statements as they were written. Names are not resolved yet.

use std::borrow::Cow;

use synod_transactions::Collation;

use crate::Value;

/// A name, without its backticks.
pub type Name<'a> = Cow<'a, str>;

#[derive(Debug, PartialEq)]
pub enum Statement<'a> {
    Select(Select<'a>),
    Change(Change<'a>),
    Begin {
        /// `READ ONLY` or `READ WRITE`, if either was given.
        read_only: Option<bool>,
        consistent_snapshot: bool,
    },
    Commit,
    Rollback,
    Define(Define<'a>),
    Use(Name<'a>),
    Set(Vec<Setting<'a>>),
    Show(Show<'a>),
    Kill {
        connection: u64,
        /// Whether only its current request is to stop.
        query_only: bool,
    },
}

#[derive(Debug, PartialEq)]
pub struct TableName<'a> {
    pub database: Option<Name<'a>>,
    pub table: Name<'a>,
}

#[derive(Debug, PartialEq)]
pub struct ColumnName<'a> {
    pub qualifier: Option<Box<TableName<'a>>>,
    pub column: Name<'a>,
}

/// The table that a statement works on, and what the statement calls it.
#[derive(Debug, PartialEq)]
pub struct Source<'a> {
    pub name: TableName<'a>,
    pub alias: Option<Name<'a>>,
}

/// `WHERE`, `ORDER BY` and `LIMIT`: which rows, in what order.
#[derive(Debug, Default, PartialEq)]
pub struct Selection<'a> {
    pub filter: Option<Expr<'a>>,
    pub order: Vec<Order<'a>>,
    pub limit: Option<Count>,
    pub offset: Option<Count>,
}

#[derive(Debug, PartialEq)]
pub struct Order<'a> {
    pub by: Expr<'a>,
    pub descending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Count {
    Literal(u64),
    Parameter(usize),
}

#[derive(Debug, PartialEq)]
pub struct Select<'a> {
    pub items: Vec<Item<'a>>,
    pub source: Option<Source<'a>>,
    pub selection: Selection<'a>,
    pub for_update: bool,
}

impl Select<'_> {
    /// Whether it locks rows. Without a table, `FOR UPDATE` means nothing.
    pub fn locks(&self) -> bool {
        self.for_update && self.source.is_some()
    }
}

#[derive(Debug, PartialEq)]
pub enum Item<'a> {
    /// `*` or `table.*`.
    Every(Option<TableName<'a>>),
    Expr {
        expr: Expr<'a>,
        alias: Option<Name<'a>>,
    },
}

/// A statement that changes rows.
#[derive(Debug, PartialEq)]
pub struct Change<'a> {
    pub source: Source<'a>,
    pub action: Action<'a>,
}

#[derive(Debug, PartialEq)]
pub enum Action<'a> {
    Insert { columns: Option<Vec<ColumnName<'a>>>, rows: Vec<Vec<Expr<'a>>> },
    Update { assignments: Vec<(ColumnName<'a>, Expr<'a>)>, selection: Selection<'a> },
    Delete { selection: Selection<'a> },
}

#[derive(Debug, PartialEq)]
pub struct Expr<'a> {
    pub kind: ExprKind<'a>,
    /// As written, for headings and errors.
    pub text: &'a [u8],
    /// The longest path down to a leaf.
    pub height: u16,
}

#[derive(Debug, PartialEq)]
pub enum ExprKind<'a> {
    Literal(Value<'a>),
    /// A string that is bytes rather than text: `x'..'` or `_binary '..'`.
    Binary(Cow<'a, [u8]>),
    /// The statement's n-th `?`, from 0.
    Parameter(usize),
    Column(ColumnName<'a>),
    Variable {
        name: Name<'a>,
        global: bool,
    },
    /// `DEFAULT`, as a whole value in `INSERT`, `UPDATE` or `SET`.
    Default,
    Unary(Unary, Box<Expr<'a>>),
    Arithmetic(Arithmetic, Box<[Expr<'a>; 2]>),
    Compare(Comparison, Box<[Expr<'a>; 2]>),
    /// An operator or function of any number of arguments.
    List(Listed, Vec<Expr<'a>>),
    Call(Function, Vec<Expr<'a>>),
    /// No argument is `COUNT(*)`.
    Aggregate(Aggregate, Option<Box<Expr<'a>>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unary {
    Negate,
    Not,
    IsNull,
    Length,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    /// `DIV`
    Quotient,
    /// `%` or `MOD`
    Remainder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    /// `<=>`
    NullSafeEqual,
}

impl Comparison {
    pub fn is_of_order(self) -> bool {
        !matches!(self, Self::Equal | Self::NullSafeEqual | Self::NotEqual)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listed {
    And,
    Or,
    /// The first argument is among the others.
    In,
    /// The first argument lies between the other two.
    Between,
    Coalesce,
    Concat,
}

/// A function whose value is the same for a whole statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Function {
    Database,
    User,
    Version,
    ConnectionId,
    TxnId,
    TxnStatus,
    Position,
    LastCommit,
    Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregate {
    Count,
    Sum,
    Min,
    Max,
}

/// A statement that changes the schema.
#[derive(Debug, PartialEq)]
pub enum Define<'a> {
    CreateDatabase { name: Name<'a>, if_not_exists: bool, collation: Option<Collation> },
    DropDatabase { name: Name<'a>, if_exists: bool },
    CreateTable(CreateTable<'a>),
    DropTables { names: Vec<TableName<'a>>, if_exists: bool },
}

#[derive(Debug, PartialEq)]
pub struct CreateTable<'a> {
    pub name: TableName<'a>,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition<'a>>,
    /// Every `PRIMARY KEY` that was given; a table needs exactly one.
    pub keys: Vec<Vec<Name<'a>>>,
    pub collation: Option<Collation>,
}

#[derive(Debug, PartialEq)]
pub struct ColumnDefinition<'a> {
    pub name: Name<'a>,
    pub kind: TypeName,
    pub not_null: bool,
    pub default: Option<Value<'a>>,
    pub collation: Option<Collation>,
}

/// A type as written; its sizes are not checked yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TypeName {
    Int,
    BigInt,
    Decimal {
        precision: u64,
        scale: u64,
    },
    Char(u64),
    VarChar(u64),
    VarBinary(u64),
    /// Of at most this many bytes.
    Text(u32),
    /// Of at most this many bytes.
    Blob(u32),
}

#[derive(Debug, PartialEq)]
pub enum Setting<'a> {
    Variable {
        name: Name<'a>,
        value: Expr<'a>,
    },
    /// `SET NAMES` or `SET CHARACTER SET`.
    Names {
        charset: Name<'a>,
        collation: Option<Name<'a>>,
    },
    /// `SET [SESSION] TRANSACTION ISOLATION LEVEL`, with the level as `@@tx_isolation` spells it.
    Isolation(&'static str),
    /// `SET [SESSION] TRANSACTION READ ONLY` or `READ WRITE`.
    Access {
        read_only: bool,
        session: bool,
    },
}

#[derive(Debug, PartialEq)]
pub enum Show<'a> {
    Databases { like: Option<Cow<'a, [u8]>> },
    Tables { database: Option<Name<'a>>, full: bool, like: Option<Cow<'a, [u8]>> },
    Columns(TableName<'a>),
    Variables { global: bool, like: Option<Cow<'a, [u8]>>, names: Option<Vec<Cow<'a, [u8]>>> },
    Warnings,
    Processlist,
}
