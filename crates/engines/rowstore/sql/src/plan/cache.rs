//! Keeps the statements and plans of recent requests, so that a request of a known shape is neither parsed
//! nor planned.
//!
//! A [`Template`] is found by all that planning has read: the text, the type of each parameter, the default
//! database and the catalog's position. A plan that would depend on anything else, such as a variable or a
//! parameter's value, is not kept, and its statement is planned at each execution.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashMap;
use parking_lot::{Mutex, MutexGuard};
use synod_telemetry::{Counter, Metrics};
use synod_types::Position;

use super::{Binding, Change, Context, Select};
use crate::Value;
use crate::error::{Error, Result};
use crate::limits::work;
use crate::syntax::Parser;
use crate::syntax::ast::{Action, Count, Expr, Item, Selection, Statement};

/// Longer requests are not cached. They seldom repeat their shape, and parsing is little of their cost.
pub const MAX_CACHED_REQUEST_BYTES: usize = 4096;

/// Each thread uses one stripe, so threads seldom share a lock or a reference count.
const STRIPES: usize = 16;

/// A stripe that would outgrow this is emptied. It holds some hundreds of ordinary statements.
const STRIPE_BYTES: usize = 2 << 20;

/// The largest template. It fits well within what a session may hold without drawing on the memory budget.
const MAX_TEMPLATE_BYTES: usize = 64 << 10;

/// What an entry takes beyond its text and its trees.
const ENTRY_BYTES: usize = 256;

/// In the long run only one request in this many may make a template, so that shapes which never repeat cost
/// little. The first [`BURST`] templates are made at once.
const REQUESTS_PER_TEMPLATE: usize = 8;
const BURST: usize = 256;

/// A statement, with its plan if that was made ahead.
pub struct Planned<'q> {
    pub statement: &'q Statement<'q>,
    plan: Option<(Position, Plan<'q>)>,
}

enum Plan<'q> {
    Select(Select<'q>),
    Change(Change<'q>),
}

impl<'q> Planned<'q> {
    pub fn without_plan(statement: &'q Statement<'q>) -> Self {
        Self { statement, plan: None }
    }

    /// Its plan, if it is a `SELECT` that was planned in the catalog of that position.
    pub fn select(&self, catalog: Position) -> Option<&Select<'q>> {
        match &self.plan {
            Some((position, Plan::Select(plan))) if *position == catalog => Some(plan),
            _ => None,
        }
    }

    /// Its plan, if it is a change that was planned in the catalog of that position.
    pub fn change(&self, catalog: Position) -> Option<&Change<'q>> {
        match &self.plan {
            Some((position, Plan::Change(plan))) if *position == catalog => Some(plan),
            _ => None,
        }
    }
}

type Statements<'q> = Vec<Statement<'q>>;
type Plans<'q> = Vec<Planned<'q>>;

self_cell::self_cell! {
    struct Parsed {
        owner: Box<[u8]>,
        #[covariant]
        dependent: Statements,
    }
}

self_cell::self_cell! {
    /// The statements of one request, ready for any parameters of the same types.
    pub struct Template {
        owner: Parsed,
        #[covariant]
        dependent: Plans,
    }
}

impl Template {
    pub fn statements(&self) -> &[Planned<'_>] {
        self.borrow_dependent()
    }

    fn build(text: &[u8], context: &Context<'_, 'static>) -> Result<Self> {
        let parsed = Parsed::try_new(text.into(), |text| Parser::shape(text))?;
        if !parsed.borrow_dependent().iter().all(suits_template) {
            return Err(Error::unsupported("a template of this statement"));
        }
        work::allocate(
            parsed.borrow_dependent().len() * (size_of::<Statement<'_>>() + size_of::<Planned<'_>>()),
        )?;
        Ok(Self::new(parsed, |parsed| parsed.borrow_dependent().iter().map(|it| plan(context, it)).collect()))
    }
}

/// A statement that fails here is planned again when it runs, and reports its error then.
fn plan<'q>(context: &Context<'_, 'q>, statement: &'q Statement<'q>) -> Planned<'q> {
    let plan = match statement {
        Statement::Select(select) => super::select(context, select).ok().map(Plan::Select),
        Statement::Change(change) => super::change(context, change).ok().map(Plan::Change),
        _ => None,
    };
    Planned { statement, plan: plan.map(|plan| (context.catalog.position(), plan)) }
}

/// Whether every `?` in the statement means just what a literal would, and the statement leaves the default
/// database as it is for those after it.
fn suits_template(statement: &Statement<'_>) -> bool {
    let is_fixed = |expr: &Expr<'_>| !expr.text.contains(&b'?');
    let has_fixed_order = |selection: &Selection<'_>| {
        selection.order.iter().all(|order| is_fixed(&order.by))
            && [selection.limit, selection.offset].iter().all(|it| !matches!(it, Some(Count::Parameter(_))))
    };
    match statement {
        Statement::Begin { .. } | Statement::Commit | Statement::Rollback => true,
        Statement::Select(select) => {
            has_fixed_order(&select.selection)
                && select.items.iter().all(|item| !matches!(item, Item::Expr { expr, .. } if !is_fixed(expr)))
        }
        Statement::Change(change) => match &change.action {
            Action::Insert { .. } => true,
            Action::Update { selection, .. } | Action::Delete { selection } => has_fixed_order(selection),
        },
        _ => false,
    }
}

/// The templates of one store.
pub struct PlanCache {
    stripes: [Stripe; STRIPES],
    misses: Counter,
}

#[derive(Default)]
#[repr(align(128))]
struct Stripe(Mutex<Templates>);

#[derive(Default)]
struct Templates {
    /// `None` marks a shape that can have no template.
    by_key: HashMap<Vec<u8>, Option<Arc<Template>>>,
    bytes: usize,
    /// Making a template adds [`REQUESTS_PER_TEMPLATE`] to this, and each request takes one off.
    debt: usize,
    /// The position of the catalog that they were all made in.
    catalog: Position,
}

impl PlanCache {
    pub fn new(metrics: &Metrics) -> Self {
        let help = "Short requests whose shape was not in the plan cache";
        Self {
            stripes: Default::default(),
            misses: metrics.counter("synod_sql_plan_cache_misses_total", help),
        }
    }

    /// Finds or makes the template for `text` with parameters like `values`. The values in `context` are not
    /// used.
    pub async fn template(
        &self,
        text: Vec<u8>,
        values: &[Value<'_>],
        context: &Context<'_, '_>,
    ) -> Option<Arc<Template>> {
        let (text_bytes, key) = (text.len(), key(text, values, context));
        {
            let mut templates = self.stripe();
            templates.debt = templates.debt.saturating_sub(1);
            if let Some(known) = templates.by_key.get(&key) {
                return known.clone();
            }
            self.misses.inc();
            if templates.debt > BURST * REQUESTS_PER_TEMPLATE {
                return None;
            }
            templates.debt += REQUESTS_PER_TEMPLATE;
        }
        let Context { catalog, database, variables, .. } = *context;
        let context = Context { catalog, database, variables, parameters: Binding::TypesOf(values) };
        let build = || Ok(Template::build(&key[..text_bytes], &context).ok());
        let (template, charge) = Box::pin(work::build(build)).await.ok()?;
        let template = template.filter(|_| charge.bytes() <= MAX_TEMPLATE_BYTES).map(Arc::new);
        let bytes = ENTRY_BYTES + 2 * key.capacity() + template.as_ref().map_or(0, |_| charge.bytes());

        let mut templates = self.stripe();
        // Plans for an older catalog will not be asked for again. They would keep its dropped tables in
        // memory, which `bytes` does not count.
        if templates.bytes + bytes > STRIPE_BYTES || catalog.position() != templates.catalog {
            templates.by_key.clear();
            (templates.bytes, templates.catalog) = (0, catalog.position());
        }
        templates.bytes += bytes;
        templates.by_key.insert(key, template.clone());
        template
    }

    fn stripe(&self) -> MutexGuard<'_, Templates> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static INDEX: usize = THREADS.fetch_add(1, Relaxed) % STRIPES);
        self.stripes[INDEX.with(|index| *index)].0.lock()
    }
}

/// Appends to `text` everything else that its plans depend on.
fn key(mut text: Vec<u8>, values: &[Value<'_>], context: &Context<'_, '_>) -> Vec<u8> {
    let lengths = [text.len(), values.len()];
    text.extend(values.iter().map(|value| match value {
        Value::Null => 0,
        Value::Int(_) => 1,
        Value::Double(_) => 2,
        Value::Bytes(_) => 3,
        Value::Decimal(decimal) => decimal.scale().saturating_add(4),
    }));
    text.extend_from_slice(context.database.unwrap_or_default().as_bytes());
    text.extend_from_slice(lengths.map(usize::to_le_bytes).as_flattened());
    text.extend_from_slice(&context.catalog.position().0.to_le_bytes());
    text
}
