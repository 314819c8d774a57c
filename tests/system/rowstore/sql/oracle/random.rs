//! Random statements of the subset.
//!
//! Which rows a filter is tried on, and in what order its parts are, is each planner's own affair.
//! So filters are built so that they cannot fail, while selected and assigned values often do.

use rand::prelude::*;
use synod_mysql_protocol::Value;

use super::statement::{Sql, sql};
use super::tables::{Column, Kind, Table, decimal, string};

pub struct Writer<'w> {
    pub rng: &'w mut StdRng,
    pub table: &'w Table,
}

impl<'w> Writer<'w> {
    pub fn statement(&mut self) -> Sql {
        match self.below(100) {
            0..30 => self.insert(),
            30..46 => self.update(),
            46..49 => sql!(
                "DELETE FROM",
                &*self.table.name,
                "WHERE",
                self.condition(2),
                self.order_and_limit(false)
            ),
            49..80 => self.select(),
            80..90 => self.aggregate(),
            90..95 => self.pick(&["BEGIN", "START TRANSACTION", "COMMIT", "COMMIT", "ROLLBACK"]).into(),
            95 => format!("SET autocommit = {}", self.below(2)).into(),
            _ => self.mistake(),
        }
    }

    fn below(&mut self, limit: u32) -> u32 {
        self.rng.random_range(0..limit)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self.rng).unwrap()
    }

    fn maybe(&mut self, one_in: u32, piece: impl FnOnce(&mut Self) -> Sql) -> Option<Sql> {
        (self.below(one_in) == 0).then(|| piece(self))
    }

    fn several(&mut self, most: u32, mut piece: impl FnMut(&mut Self) -> Sql) -> Vec<Sql> {
        (0..=self.below(most)).map(|_| piece(self)).collect()
    }

    fn column(&mut self, wanted: impl Fn(Kind) -> bool) -> Option<&'w Column> {
        self.table.columns.iter().filter(|column| wanted(column.kind)).choose(self.rng)
    }

    fn any_column(&mut self) -> &'w Column {
        self.table.columns.choose(self.rng).unwrap()
    }

    fn insert(&mut self) -> Sql {
        let mut columns: Vec<_> = self.table.columns.iter().collect();
        let listed = self.maybe(2, |this| {
            columns.shuffle(this.rng);
            columns.truncate(columns.len() - usize::from(this.below(3) == 0));
            Sql::tuple(columns.iter().map(|column| column.name.as_str().into()))
        });
        let rows = self.several(3, |this| {
            Sql::tuple(columns.iter().map(|column| match this.below(150) {
                0 => "DEFAULT".into(),
                1 => this.wrong_value(column.kind),
                2..32 if column.nullable => Value::Null.into(),
                _ => column.kind.value(this.rng),
            }))
        });
        sql!("INSERT INTO", &*self.table.name, listed, "VALUES", Sql::join(rows, ", "))
    }

    /// A value of another type than the column's.
    fn wrong_value(&mut self, kind: Kind) -> Sql {
        match kind.is_number() {
            true => Value::Bytes(self.pick(&["", "x", "12x", "1e30", "."]).into()),
            false if self.rng.random() => Value::Int(self.rng.random_range(-20..2000)),
            false => decimal(self.rng, 1, 2),
        }
        .into()
    }

    fn update(&mut self) -> Sql {
        let assignments = self.several(2, |this| {
            let Column { name, kind, .. } = this.any_column();
            let value = match this.below(8) {
                0..3 => kind.value(this.rng),
                3 | 4 if kind.is_number() => sql!(&**name, this.pick(&["+", "-", "*"]), this.exact_number(0)),
                _ if kind.is_number() => this.number(2),
                _ => this.text(1),
            };
            sql!(&**name, "=", value)
        });
        let filter = (self.below(8) > 0).then(|| sql!("WHERE", self.condition(2)));
        sql!(
            "UPDATE",
            &*self.table.name,
            "SET",
            Sql::join(assignments, ", "),
            filter,
            self.order_and_limit(false)
        )
    }

    fn select(&mut self) -> Sql {
        let items = self.several(3, |this| match this.below(8) {
            0..3 => this.any_column().name.as_str().into(),
            3..6 => this.number(3),
            6 => this.text(2),
            _ => this.condition(1),
        });
        let items = if self.below(3) == 0 { "*".into() } else { Sql::join(items, ", ") };
        let filter = (self.below(6) > 0).then(|| sql!("WHERE", self.condition(3)));
        let lock = self.maybe(3, |_| "FOR UPDATE".into());
        sql!("SELECT", items, "FROM", &*self.table.name, filter, self.order_and_limit(true), lock)
    }

    fn aggregate(&mut self) -> Sql {
        // A lone MIN or MAX is planned differently.
        let most = self.pick(&[1, 3]);
        let items = self.several(most, |this| match this.below(7) {
            0 => "COUNT(*)".into(),
            1 => sql!("SUM(", this.exact_number(1), ")"),
            2 => sql!("COALESCE( SUM(", this.exact_number(0), "), 0) + COUNT(*)"),
            3 => sql!(this.pick(&["COUNT(", "MIN(", "MAX("]), this.exact_number(0), ")"),
            _ => sql!(this.pick(&["COUNT(", "MIN(", "MAX("]), &*this.any_column().name, ")"),
        });
        let filter = self.maybe(2, |this| sql!("WHERE", this.condition(2)));
        // Through its index, MariaDB finds MAX(id) WHERE id = 1.4 to be 1. Only it runs this comment.
        sql!(
            "SELECT",
            Sql::join(items, ", "),
            "FROM",
            &*self.table.name,
            "/*M! IGNORE INDEX (PRIMARY) */",
            filter,
            self.maybe(5, |this| sql!("LIMIT", Value::Int(this.below(3).into()))),
            self.maybe(2, |_| "FOR UPDATE".into())
        )
    }

    /// The order is total, so that `LIMIT` has one right answer.
    fn order_and_limit(&mut self, in_select: bool) -> Sql {
        if !in_select && self.below(3) > 0 {
            return Sql::default();
        }
        let mut key = self.table.key.clone();
        let (mixed, direction) = (self.below(4) == 0, self.pick(&["", "ASC", "DESC", "DESC"]));
        if mixed {
            key.shuffle(self.rng);
        }
        let order = key
            .iter()
            .map(|column| sql!(&*column.name, if mixed { self.pick(&["", "DESC"]) } else { direction }));
        let order = Sql::join(order, ", ");
        let limit = self.maybe(2, |this| {
            let offset = this.maybe(3, |this| sql!("OFFSET", Value::Int(this.below(4).into())));
            sql!("LIMIT", Value::Int(this.below(6).into()), offset.filter(|_| in_select))
        });
        sql!("ORDER BY", order, limit)
    }

    fn condition(&mut self, depth: u32) -> Sql {
        match self.below(if depth == 0 { 6 } else { 12 }) {
            0..4 => {
                let column = self.table.key.choose(self.rng).unwrap();
                self.predicate(column)
            }
            4 | 5 => {
                let column = self.any_column();
                self.predicate(column)
            }
            6 => {
                // A key prefix, and perhaps a range on the next column.
                let fixed = self.below(self.table.key.len() as u32) as usize;
                let mut terms = vec![self.predicate(&self.table.key[fixed])];
                let prefix = self.table.key[..fixed].iter();
                terms.extend(prefix.map(|column| sql!(&*column.name, "=", column.kind.value(self.rng))));
                sql!("(", Sql::join(terms, " AND "), ")")
            }
            7 => sql!("( NOT", self.condition(depth - 1), ")"),
            _ => sql!(
                "(",
                self.condition(depth - 1),
                self.pick(&["AND", "OR", "OR"]),
                self.condition(depth - 1),
                ")"
            ),
        }
    }

    fn predicate(&mut self, Column { name, kind, .. }: &Column) -> Sql {
        let (name, not) = (&**name, self.pick(&["", "", "", "NOT"]));
        let comparison = self.pick(&["=", "=", "<", "<=", ">", ">=", "<>", "!=", "<=>"]);
        match self.below(12) {
            0..4 => sql!(name, comparison, kind.value(self.rng)),
            4 => sql!(kind.value(self.rng), comparison, name),
            5 | 6 => sql!(name, not, "BETWEEN", kind.value(self.rng), "AND", kind.value(self.rng)),
            7 | 8 => sql!(name, not, "IN", Sql::tuple(self.several(6, |this| kind.value(this.rng)))),
            9 => sql!(name, "IS", not, "NULL"),
            10 if matches!(kind, Kind::Int | Kind::BigInt) => {
                sql!(name, "% 3", comparison, kind.value(self.rng))
            }
            _ => sql!(
                name,
                comparison,
                &*self.column(|other| other.is_number() == kind.is_number()).unwrap().name
            ),
        }
    }

    /// Sums of doubles depend on the order of the rows, so this has none.
    fn exact_number(&mut self, depth: u32) -> Sql {
        match (self.below(if depth == 0 { 4 } else { 12 }), self.column(Kind::is_number)) {
            (0 | 1, Some(column)) => column.name.as_str().into(),
            (0..3, _) => Value::Int(self.rng.random_range(-3..10)).into(),
            (3, _) => decimal(self.rng, 2, 2).into(),
            (4, Some(column)) => sql!("-", &*column.name),
            (5, _) => sql!("COALESCE(", self.exact_number(depth - 1), ",", self.exact_number(depth - 1), ")"),
            _ => {
                let operator = self.pick(&["+", "+", "-", "-", "*", "*", "/", "DIV", "%"]);
                sql!("(", self.exact_number(depth - 1), operator, self.exact_number(0), ")")
            }
        }
    }

    fn number(&mut self, depth: u32) -> Sql {
        match self.below(12) {
            0 => sql!(self.exact_number(0), "% 1000", self.pick(&["+", "*", "/"]), Kind::Int.value(self.rng)),
            1 => sql!("LENGTH(", self.text(1), ")"),
            // After a NULL, MariaDB evaluates the right operand of some operators only.
            2 | 3 => sql!(decimal(self.rng, 2, 1), self.pick(&["+", "-", "*", "/"]), self.exact_number(1)),
            _ => self.exact_number(depth),
        }
    }

    fn text(&mut self, depth: u32) -> Sql {
        match (
            self.below(if depth == 0 { 2 } else { 5 }),
            self.column(|kind| !kind.is_number() && !kind.is_binary()),
        ) {
            (0, Some(column)) => column.name.as_str().into(),
            (0 | 1, _) => string(self.rng, 2).into(),
            (2, _) => sql!("CONCAT(", self.text(depth - 1), ",", self.text(depth - 1), ")"),
            (3, _) => sql!("CONCAT(", self.text(depth - 1), ",", self.exact_number(0), ")"),
            _ => sql!("IFNULL(", self.text(depth - 1), ",", self.text(depth - 1), ")"),
        }
    }

    fn mistake(&mut self) -> Sql {
        let mistakes = [
            "SELECT nothing FROM $",
            "SELECT c0 FROM $ WHERE other.c0 = 1",
            "SELECT c0 FROM $ ORDER BY 9",
            "SELECT * FROM nowhere",
            "SELECT nowhere.* FROM $",
            "SELECT *",
            "SELECT c0, COUNT(*) FROM $",
            "SELECT c0 FROM $ WHERE COUNT(*) > 0",
            "SELECT SUM(COUNT(*)) FROM $",
            "SELECT c0 FROM $ WHERE",
            "SELEC 1",
            "SELECT 'unfinished",
            "SELECT @@nothing",
            "INSERT INTO $ VALUES (1)",
            "INSERT INTO $ (c0, c0) VALUES (1, 1)",
            "INSERT INTO $ (nothing) VALUES (1)",
            "UPDATE $ SET nothing = 1",
            "DELETE FROM $ WHERE nothing = 1",
            "DELETE $",
            "CREATE TABLE $ (a INT PRIMARY KEY)",
            "CREATE TABLE IF NOT EXISTS $ (a INT PRIMARY KEY)",
            "CREATE TABLE bad (a INT PRIMARY KEY, A INT)",
            "CREATE TABLE bad (a INT PRIMARY KEY, b INT PRIMARY KEY)",
            "CREATE TABLE bad (a INT, PRIMARY KEY (b))",
            "CREATE TABLE bad (a TEXT PRIMARY KEY)",
            "CREATE TABLE bad (a VARCHAR(1000) PRIMARY KEY)",
            "CREATE TABLE bad (a CHAR(256) PRIMARY KEY)",
            "CREATE TABLE bad (a DECIMAL(3,4) PRIMARY KEY)",
            "CREATE TABLE bad (a INT PRIMARY KEY, b INT NOT NULL DEFAULT NULL)",
            "CREATE TABLE nowhere.bad (a INT PRIMARY KEY)",
            "DROP TABLE nowhere",
            "DROP TABLE IF EXISTS nowhere",
            "DROP DATABASE nowhere",
            "USE nowhere",
            "SET autocommit = 7",
            "DESCRIBE nowhere",
        ];
        self.pick(&mistakes).replace('$', &self.table.name).into()
    }
}
