//! From syntax to plans.
//!
//! The binder does what PostgreSQL's analyser does: it resolves names, gives types, and names the result's columns.
//! What it leaves is plain algebra. A comma join is a product under a filter, `DISTINCT` and the set operators are
//! aggregates, and a subquery is a join, so that no part of a finished plan refers to a row outside it. It does not
//! make plans quick: that is [`algebra::optimize`]'s job.
//!
//! [`Binder`] itself only descends the syntax, with a module for each clause and kind of expression. What has to be
//! remembered on the way is kept by parts that know nothing of the descent:
//!
//! | Part | Job |
//! |---|---|
//! | [`Scopes`] | what each name refers to |
//! | [`Typing`] | the types and values of literals and placeholders, and casts |
//! | [`Declarations`] | the limits that columns are declared with |
//! | [`Ctes`] | the queries that `WITH` names |
//! | [`Switches`] | a parameter for each operator that `WHY NOT` may relax |
//! | [`Subqueries`] | subqueries, until their place in the plan is known |
//! | [`PlanBuilder`] | columns, copies, and the plans that stand for SQL's larger constructs |

pub(crate) mod aggregate;
pub(crate) mod call;
mod capture;
mod change;
mod character;
mod cte;
mod declared;
mod expr;
mod folded_case;
pub(crate) mod former_names;
mod from;
mod gather;
mod group;
mod implicit_casts;
pub(crate) mod inline;
mod items;
mod joined_change;
mod levels;
mod marks;
mod membership;
mod merge;
mod misreading;
pub(crate) mod naming;
mod nested;
mod order;
mod over_groups;
mod overlaps;
pub(crate) mod overloads;
mod parameters;
pub(crate) mod peers;
mod planned;
mod qualify;
mod query;
mod recursive;
mod rehearsal;
mod relax;
mod report;
pub(crate) mod row_of_today;
mod scope;
mod select;
mod series;
mod sets;
mod shown;
mod spelling;
mod stable;
mod subquery;
mod tail;
mod tolerance;
mod twin_keys;
pub(crate) mod types;
mod typing;
mod variadic;
mod window;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use algebra::{Plan, SortKey, Source};
use exact::{Code, Columns, Dates, Error, Expr, Result, Type, Value};

pub(crate) use self::call::{start_of_age_today, type_of_present};
pub(crate) use self::change::{assigned_from_row, column_default, free_constant, has_instant, partition_key};
use self::cte::Ctes;
use self::declared::Declarations;
pub use self::declared::Declared;
use self::folded_case::FoldedCases;
pub use self::marks::{Mark, Traceable};
pub use self::misreading::refuses_a_misreading;
pub use self::naming::{column_name_of_type, fallback_column_name, own_column_name};
use self::order::Consumer;
use self::qualify::WrittenCosts;
use self::query::{BoundQuery, Output};
use self::relax::Switches;
pub use self::report::{Report, Taken};
use self::scope::{Clause, Scope, Scopes};
pub use self::shown::Shown;
use self::stable::check_planned_constants;
pub(crate) use self::types::stored_column;
use self::typing::Typing;
use crate::build::subqueries::Subqueries;
use crate::build::{PlanBuilder, without_unread_failures};
use crate::syntax::Form;
use crate::{Condition, Coordinate, Field, Name, Query, Select, Table};

/// Where the binder finds tables, captures and views, by the names that [`crate::Statement::relations`] gives.
pub trait Relations {
    fn relation(&self, name: &str) -> Option<&Table>;

    /// What the relation's rows are sorted by, if they are. A scan finds these keys after the relation's columns.
    fn order(&self, _name: &str) -> &[SortKey] {
        &[]
    }

    /// The columns that it shows in `FROM`, in the order of `*`, unless those are its own.
    fn shown(&self, _name: &str) -> Option<&[Shown]> {
        None
    }

    /// Whether the name is a stored text's. A change of that relation then sees just the columns that are [shown](Relations::shown), even
    /// if it reads no other table. A typed one sees those of them that the version has.
    fn is_stored_name(&self, _name: &str) -> bool {
        false
    }

    /// The limit that the relation's column at this position is declared with.
    fn declared(&self, name: &str, position: usize) -> Option<Declared> {
        Declared::of(&self.relation(name)?.columns[position])
    }

    /// The positions of the relation's primary key, if it has one.
    fn primary_key(&self, _name: &str) -> Option<Vec<usize>> {
        None
    }

    /// What the names mean to a sweep's axes and a search's target, if that differs.
    fn at_baseline(&self) -> Option<&dyn Relations> {
        None
    }
}

impl Relations for BTreeMap<String, Table> {
    fn relation(&self, name: &str) -> Option<&Table> {
        self.get(name)
    }
}

pub use self::tail::{PROPOSED, UniqueKey};

/// What a client gives for a placeholder such as `$1`.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Argument {
    /// Text, or NULL, that takes its type from where it is used, as a quoted literal does.
    Untyped(Option<String>),
    Typed(Value, Type),
    /// Not given yet, though its type may be. What is bound with one is good only for its fields and types.
    Pending(Option<Type>),
    /// An array in its text form, or NULL, with the type of its members.
    Array(Option<String>, Type),
    /// A value of type `character`, with its trailing spaces.
    Character(String),
    Varchar(String),
}

/// Checks the parts of one statement. After an error it is of no further use.
pub struct Binder<'a> {
    relations: &'a dyn Relations,
    scopes: Scopes,
    typing: Typing<'a>,
    ctes: Ctes,
    switches: Switches,
    /// While a query is being bound for `trace()`.
    marking: Option<marks::Marking>,
    subqueries: Subqueries,
    builder: PlanBuilder,
    declarations: Declarations,
    /// Present while it binds the query of a new table.
    folded_cases: Option<FoldedCases>,
    /// Each scalar subquery's column, by its position.
    scalars: BTreeMap<u32, Output>,
    /// The constant that fails among the arguments of the aggregate that is being bound.
    failing_constant: Option<Expr>,
    /// How many aggregates have had one.
    failing_aggregates: usize,
    /// The columns of the aggregates of the `SELECT` that was bound last.
    last_aggregates: Vec<exact::Column>,
    /// How many subqueries in expressions lie around what is being bound.
    subquery_depth: usize,
    /// The output columns of the subqueries in `FROM`.
    subquery_outputs: Columns,
    /// Whether a [stable] value has been bound, and whether each is to be held.
    has_stable_values: Cell<bool>,
    holds_stable_values: bool,
    /// Among grouping sets, each call that PostgreSQL tells from others that are bound alike, with what it tells them by: see [`spelling`].
    calls_told_apart: Vec<(Expr, Vec<String>)>,
    written_costs: WrittenCosts,
    complexity: Complexity,
    /// Whether it binds only to learn the types of placeholders: see [`rehearsal`].
    is_rehearsal: bool,
    /// See [`Binder::relaxing_all`].
    relaxes_all: bool,
    lost: shown::Lost,
    volatility: inline::Volatility,
    tolerance: tolerance::Tolerance,
    choices: Option<&'a overloads::Choices>,
    reporter: report::Reporter,
}

/// What counts against [`crate::limits`].
#[derive(Default)]
struct Complexity {
    expression_depth: usize,
    relations: usize,
}

impl<'a> Binder<'a> {
    /// A binder for a statement whose placeholders `$1`, `$2`, … have these arguments.
    pub fn new(relations: &'a dyn Relations, arguments: &'a [Argument]) -> Binder<'a> {
        Binder {
            relations,
            scopes: Scopes::default(),
            typing: Typing::new(arguments),
            ctes: Ctes::default(),
            switches: Switches::default(),
            marking: None,
            subqueries: Subqueries::default(),
            builder: PlanBuilder::default(),
            declarations: Declarations::default(),
            folded_cases: None,
            scalars: BTreeMap::new(),
            failing_constant: None,
            failing_aggregates: 0,
            last_aggregates: Vec::new(),
            subquery_depth: 0,
            subquery_outputs: Columns::new(),
            has_stable_values: Cell::new(false),
            holds_stable_values: false,
            calls_told_apart: Vec::new(),
            written_costs: WrittenCosts::default(),
            complexity: Complexity::default(),
            is_rehearsal: false,
            relaxes_all: false,
            volatility: inline::Volatility::default(),
            tolerance: tolerance::Tolerance::default(),
            choices: None,
            lost: shown::Lost::default(),
            reporter: report::Reporter::default(),
        }
    }

    /// A binder for which `now()` is so many microseconds after 1970. Without this, it is refused.
    pub fn at_time(mut self, now: i64) -> Binder<'a> {
        self.typing.now = Some(now);
        self
    }

    /// A binder for a session with these settings.
    pub fn with_dates(mut self, dates: Dates) -> Binder<'a> {
        self.typing.dates = dates;
        self
    }

    pub fn dates(&self) -> Dates {
        self.typing.dates
    }

    /// A binder that computes each column of a subquery in `FROM` where it is written. Its plans give the same rows, but
    /// may fail on a row that a condition further out drops.
    pub fn without_recipes(mut self) -> Binder<'a> {
        self.builder.ignores_recipes = true;
        self
    }

    /// If so, a binder whose plans give the same rows each time that they are run, to the last digit of a sum of floats.
    pub fn repeatable_if(mut self, is_repeated: bool) -> Binder<'a> {
        self.builder.is_all_computed_twice = is_repeated;
        self
    }

    /// A binder whose plans tell which scans feed nothing: see [`crate::FEEDS_NOTHING`].
    pub fn for_tracing(mut self) -> Binder<'a> {
        self.builder.is_for_tracing = true;
        self
    }

    /// A new binder for the same statement, with which to try what may fail.
    pub fn another(&self) -> Binder<'a> {
        let mut another = Binder::new(self.relations, self.typing.arguments);
        another.typing.now = self.typing.now;
        another.with_dates(self.typing.dates)
    }

    /// How often each argument has been taken for an integer.
    pub fn integer_uses(&self) -> &[usize] {
        &self.typing.integer_uses
    }

    /// Gives a capture all the fences that a plain query gets, though it folds no terms through them.
    pub fn with_all_fences(mut self) -> Binder<'a> {
        self.builder.fences_all_copies = true;
        self
    }

    /// From now on, each `$name` stands for its value at this point.
    pub fn move_to(&mut self, point: Vec<Coordinate>) {
        self.typing.describing |= point.iter().any(|input| input.reading == crate::Reading::Pending);
        self.typing.point = point;
    }

    /// Where it has been moved to.
    pub fn point(&self) -> &[Coordinate] {
        &self.typing.point
    }

    /// Binds a part of a scenario's statement, with the inputs as that reads them.
    fn at_point_of<T>(&mut self, step: &crate::Step, bind: impl FnOnce(&mut Self) -> T) -> T {
        let around = (!step.inputs.is_empty()).then(|| std::mem::take(&mut self.typing.point));
        around.iter().for_each(|around| self.move_to(step.point(around)));
        let bound = bind(self);
        around.into_iter().for_each(|around| self.typing.point = around);
        bound
    }

    /// The plan and the fields of a `SELECT`.
    pub fn query(&mut self, select: &Select) -> Result<Query> {
        self.with_stable_values_held_if_needed(|binder| {
            binder.with_recipes_if_they_fit(|binder| binder.whole_query(select))
        })
    }

    /// The same for an axis or a target.
    pub fn query_of_baseline(&mut self, select: &Select) -> Result<Query> {
        let at_points = self.relations;
        self.relations = at_points.at_baseline().unwrap_or(at_points);
        let query = self.query(select);
        self.relations = at_points;
        query
    }

    /// Binds a whole plan. Recipes only spare some rows an error, so one that they make too large is bound again without.
    fn with_recipes_if_they_fit<T>(&mut self, bind: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let bind = |binder: &mut Self| binder.with_calls_for_bodies_if_needed(|it| it.with_fitting_stand_ins(&bind));
        let (typing, first_switch) = (self.typing.clone(), self.subqueries.first_switch);
        match bind(self) {
            Err(error) if error.code == crate::limits::TOO_COMPLEX && self.builder.has_followed_a_recipe => {
                self.start_again(typing, first_switch);
                self.builder.ignores_recipes = true;
                let bound = bind(self);
                self.builder.ignores_recipes = false;
                bound
            }
            bound => bound,
        }
    }

    /// Forgets an attempt that has failed. These two are from before it.
    fn start_again(&mut self, typing: Typing<'a>, first_switch: Option<usize>) {
        (self.typing, self.scopes, self.ctes) = (typing, Scopes::default(), Ctes::default());
        self.subqueries = Subqueries::default();
        self.subqueries.first_switch = first_switch;
        self.switches.start_again();
        self.marking.iter_mut().for_each(marks::Marking::start_again);
        self.failing_constant = None;
    }

    fn whole_query(&mut self, select: &Select) -> Result<Query> {
        self.start_plan();
        let tree = match &select.0 {
            Form::Bare(name) => return self.whole_relation(name),
            Form::Tree(tree) => tree,
        };
        if self.typing.has_untyped_arguments() && rehearsal::repeats_a_placeholder(tree) {
            self.rehearse(|binder| binder.rows(tree, Consumer::Query))?;
        }
        let consumer = if self.typing.parameters.is_some() { Consumer::Capture } else { Consumer::Client };
        let BoundQuery { plan, outputs } = self.rows(tree, consumer)?;
        let plan = self.finish_plan(plan)?;
        let fields = outputs.into_iter().map(|output| self.field(output.name, output.column)).collect();
        Ok(Query { plan, fields })
    }

    /// A column of a query that has been bound.
    fn field(&self, name: String, column: exact::Column) -> Field {
        Field { name, ty: column.ty, declared: self.declared(column), is_varchar: self.is_varchar(column) }
    }

    /// The fields of a `SELECT` that is not run. Nothing is computed, so no constant of it can fail.
    pub fn fields(mut self, select: &Select) -> Result<Vec<Field>> {
        self.typing.describing = true;
        Ok(self.query(select)?.fields)
    }

    /// The limits on complexity hold for each plan by itself.
    fn start_plan(&mut self) {
        self.complexity = Complexity::default();
        self.builder.start_query();
        self.written_costs = WrittenCosts::default();
        self.typing.start_statement();
    }

    fn finish_plan(&mut self, plan: Plan) -> Result<Plan> {
        let columns = plan.columns();
        self.finish_plan_for(plan, columns)
    }

    /// Only the `needed` ones of its columns will be read.
    fn finish_plan_for(&mut self, plan: Plan, needed: Vec<exact::Column>) -> Result<Plan> {
        let is_traced = self.builder.is_for_tracing || self.marking.is_some();
        // What is traced has been answered already.
        let is_checked = !is_traced && !self.typing.describing;
        let plan = if is_checked { plan } else { plan.without_checks_for_outer_rows(&self.builder.whole) };
        let plan = self.without_lacking_columns(plan, needed)?;
        exact::ZoneRules::note(|rules| plan.zone_rules(rules));
        let is_captured = self.typing.parameters.is_some();
        if self.typing.describing {
            return Ok(plan);
        }
        let mut unmentioned = std::mem::take(&mut self.subquery_outputs);
        self.scopes.mentions.iter().for_each(|mention| _ = unmentioned.remove(&mention.column));
        let plan = without_unread_failures(plan, &unmentioned);
        if self.typing.folds_as_planned {
            check_planned_constants(&plan)?;
        }
        let plan = self.builder.finished(plan, is_captured)?;
        let plan = if is_checked { self.builder.with_side_checks(plan, is_captured)? } else { plan };
        // A capture stores its plan. One that is traced or relaxed may be asked for columns that nothing reads.
        let is_stored_as_it_is = is_captured && !self.switches.is_relaxing() && !self.builder.is_for_tracing;
        Ok(if is_stored_as_it_is && self.builder.has_followed_a_recipe { algebra::prune(plan) } else { plan })
    }

    fn whole_relation(&mut self, name: &Name) -> Result<Query> {
        self.reporter.note_whole(std::slice::from_ref(&name.text));
        if self.relations.shown(&name.text).is_some() {
            let (mut plan, shown) = self.scan(name)?;
            let (names, values): (Vec<_>, _) = shown.into_iter().unzip();
            let columns = self.builder.materialize(&mut plan, values);
            let fields = names.into_iter().zip(&columns).map(|(name, column)| self.field(name, *column)).collect();
            return Ok(Query { plan: self.finish_plan(plan.keep(columns))?, fields });
        }
        let table = self.table(name)?;
        let columns = self.columns_of(name)?.0;
        let fields = table.columns.iter().zip(&columns).map(|(own, column)| self.field(own.name.clone(), *column));
        let (fields, columns) = (fields.collect(), columns.into_iter().enumerate().collect());
        Ok(Query { plan: Plan::Scan { source: Source::Named(name.text.clone()), columns }, fields })
    }

    /// A predicate over the rows of `relation`, in which a field's column is numbered by its position.
    pub fn condition(&mut self, condition: &Condition, relation: &str, fields: &[Field]) -> Result<Expr> {
        let table = Table::of_fields(relation, fields);
        let scope = Scope::of_table(relation, &table);
        self.declarations.set_text_types(&table, |position| table.column(position));
        let predicate = self.within(scope, Clause::Question, |binder| binder.predicate(&condition.0, "WHERE"))?;
        self.typing.estimated(predicate)
    }

    /// The type of each argument: as given, or else as it has been used so far, or else text.
    pub fn argument_types(&self) -> Vec<Type> {
        self.typing.argument_types()
    }

    /// The places of the arguments that some use has given a type.
    pub fn inferred_arguments(&self) -> BTreeSet<usize> {
        self.typing.inferred_arguments()
    }

    /// Those to which several statements have given different types, each with one that holds all their values.
    pub fn shared_arguments(&self) -> BTreeMap<usize, Type> {
        self.typing.shared_arguments()
    }

    fn table(&self, name: &Name) -> Result<&'a Table> {
        self.relations.relation(&name.text).ok_or_else(|| {
            Error::new(Code::UNKNOWN_RELATION, format!("relation \"{}\" does not exist", name.text)).at(name.position)
        })
    }
}
