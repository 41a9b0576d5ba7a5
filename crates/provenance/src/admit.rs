//! Deciding whether a scenario lies within the declared classes, and whether PostgreSQL would run it.
//!
//! Which columns a statement sets and reads can be seen from its text. Whether it stays within a scope or a domain,
//! and whether it fails on some row, depends on the data. For that there are *validation queries*: plans that run the statements
//! on all of a table's variables. Most scenarios need none, because the columns' ranges already rule trouble out.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{ColumnStatistics, Edited, Fresh, Plan};
use exact::{Aggregate, Bounds, Code, Column, Error, Expr, Fold, Function, Result, Value};
use language::{Action, Change, Class, Declaration, Domain, Edit, Scenario, Table};

use crate::build::{is_null, is_true, name, not, same};
use crate::classes::on_table;
use crate::implied::Picked;
use crate::valuation::Valuation;
use crate::variables::{Holds, Variables};

const ADVICE: &str = "Capture again with this line in ALLOW: ";

/// A scenario whose text fits the declaration.
pub struct Admission<'a> {
    changes: &'a [Change],
    /// For each change, the classes that it may fit, the narrowest first.
    candidates: Vec<Vec<usize>>,
    /// With each change in its first candidate.
    presumed: Valuation<'a>,
    validations: Vec<Validation>,
}

struct Validation {
    /// Gives one row. Its first columns tell whether each of `fits` is broken.
    plan: Plan,
    /// Changes, each with a candidate class.
    fits: Vec<(usize, usize)>,
}

impl<'a> Admission<'a> {
    pub fn new(scenario: &'a Scenario, declaration: &'a Declaration, variables: &Variables) -> Result<Admission<'a>> {
        let mut presumed = Valuation::baseline(declaration);
        for (index, value) in &scenario.parameters {
            check_parameter(*index, value, declaration)?;
            presumed.parameters[*index] = value.clone();
        }
        let changes = &scenario.changes[..];
        let candidates: Vec<Vec<usize>> =
            changes.iter().map(|change| candidates(change, declaration)).collect::<Result<_>>()?;
        presumed.edits = candidates.iter().zip(changes).map(|(classes, change)| (classes[0], &change.edit)).collect();
        let mut admission = Admission { changes, candidates, presumed, validations: vec![] };
        if (0..changes.len()).all(|index| admission.is_plainly_sound(index, variables)) {
            return Ok(admission);
        }
        for table in changes.iter().map(|change| &change.table).collect::<BTreeSet<_>>() {
            admission.plan_validations(&declaration.tables[table], variables)?;
        }
        Ok(admission)
    }

    /// The plans, over the tables of variables, that have to run without an error.
    pub fn validations(&self) -> impl Iterator<Item = &Plan> {
        self.validations.iter().map(|validation| &validation.plan)
    }

    /// What [`Admission::conclude`] most likely gives, so that evaluation need not wait for the validations.
    pub fn presumed(&self) -> &Valuation<'a> {
        &self.presumed
    }

    /// The verdict, given the one row of each validation.
    pub fn conclude(&self, outcomes: &[Vec<Value>]) -> Result<Valuation<'a>> {
        assert_eq!(outcomes.len(), self.validations.len());
        let verdicts =
            self.validations.iter().zip(outcomes).flat_map(|(validation, row)| validation.fits.iter().zip(row));
        let broken: BTreeSet<_> =
            verdicts.filter(|(_, broken)| **broken == Value::Bool(true)).map(|(fit, _)| *fit).collect();
        let mut valuation = self.presumed.clone();
        for (index, (class, _)) in valuation.edits.iter_mut().enumerate() {
            let fitting = self.candidates[index].iter().find(|class| !broken.contains(&(index, **class)));
            *class = *fitting.ok_or_else(|| {
                let line = &self.presumed.declaration.classes[*class].text;
                let message =
                    format!("the statement changes other rows, or gives other values, than \"{line}\" allows");
                undeclared(&self.changes[index], message, self.presumed.declaration)
            })?;
        }
        Ok(valuation)
    }

    /// For each change, whether the ranges of the columns show that it picks no row. It errs towards no.
    pub fn changing_nothing(&self, variables: &Variables) -> impl Iterator<Item = bool> {
        self.changes.iter().enumerate().map(move |(index, change)| match &change.edit {
            Edit::Update { condition, .. } | Edit::Delete { condition } => {
                condition.bounds(&|column| self.bounds_before(index, column, variables)).decided() == Some(false)
            }
            Edit::Insert { rows } => rows.is_empty(),
        })
    }

    /// What is known of a column of a change's table, just before that change.
    fn bounds_before(&self, index: usize, column: Column, variables: &Variables) -> Bounds {
        match variables.statistics(&self.changes[index].table, column.id as usize) {
            Some(statistics) if self.is_as_captured(index, column) => bounds_of(statistics),
            _ => Bounds::ANY,
        }
    }

    /// Whether no statement before a change can have put other values into a column of its table.
    fn is_as_captured(&self, index: usize, column: Column) -> bool {
        let mut earlier = self.changes[..index].iter().filter(|earlier| earlier.table == self.changes[index].table);
        earlier.all(|earlier| match &earlier.edit {
            Edit::Insert { .. } => false,
            edit => !assigned(edit).contains(&(column.id as usize)),
        })
    }

    /// Whether a change can neither leave its class nor fail, judged from its text and the columns' ranges alone. It
    /// errs towards no.
    fn is_plainly_sound(&self, index: usize, variables: &Variables) -> bool {
        let (set, condition) = match &self.changes[index].edit {
            Edit::Update { set, condition } => (&set[..], condition),
            Edit::Delete { condition } => (&[][..], condition),
            Edit::Insert { .. } => return true,
        };
        let class = &self.presumed.declaration.classes[self.candidates[index][0]];
        let bounds = |column| self.bounds_before(index, column, variables);
        let picked = Picked::by(condition, &bounds);
        let is_in_scope = class.scope.as_ref().is_none_or(|scope| {
            scope.columns().into_iter().all(|column| self.is_as_captured(index, column)) && picked.all_meet(scope)
        });
        let is_sound = |(position, value): &(usize, Expr)| {
            let is_in_domain = match within(domain_of(class, *position), value.clone()) {
                Ok(test) => test.is_none_or(|test| picked.all_meet(&test)),
                Err(_) => false,
            };
            is_in_domain && !(value.can_fail() && picked.bounds(value).can_fail)
        };
        is_in_scope && !(condition.can_fail() && condition.bounds(&bounds).can_fail) && set.iter().all(is_sound)
    }

    /// One validation for the captured rows, and one for the rows of each `INSERT`.
    fn plan_validations(&mut self, table: &Table, variables: &Variables) -> Result<()> {
        let own = (0..self.changes.len()).filter(|index| self.changes[*index].table == table.name);
        let (inserts, edits): (Vec<usize>, Vec<usize>) =
            own.partition(|index| matches!(self.changes[*index].edit, Edit::Insert { .. }));
        let mut fresh = Fresh::default();
        if !edits.is_empty() {
            let scanned = variables.scan(
                table,
                &edits.iter().flat_map(|index| self.needs(*index)).collect(),
                self.presumed.declaration,
                &mut fresh,
            );
            let (statistics, places) = scanned.statistics;
            let bounds = places.into_iter().map(|(column, place)| (column, bounds_of(&statistics.columns[place])));
            let rows = Edited { plan: scanned.plan, row: scanned.row };
            self.plan_validation(rows, &edits, &scanned.scopes, bounds.collect(), &mut fresh)?;
        }
        for insert in inserts {
            let Edit::Insert { rows } = &self.changes[insert].edit else { continue };
            let later: Vec<usize> = edits.iter().copied().filter(|edit| *edit > insert).collect();
            self.plan_validation(
                Edited::values(table.columns.iter().map(|it| it.ty), rows, &mut fresh),
                &later,
                &BTreeMap::new(),
                BTreeMap::new(),
                &mut fresh,
            )?;
        }
        Ok(())
    }

    fn needs(&self, index: usize) -> Vec<Holds> {
        let change = &self.changes[index];
        let scoped =
            self.candidates[index].iter().filter(|class| self.presumed.declaration.classes[**class].scope.is_some());
        let values = change.reads.iter().copied().chain(assigned(&change.edit)).map(Holds::Value);
        values.chain(scoped.map(|class| Holds::Scope(*class))).collect()
    }

    fn plan_validation(
        &mut self,
        mut rows: Edited,
        edits: &[usize],
        scopes: &BTreeMap<usize, Column>,
        mut bounds: BTreeMap<Column, Bounds>,
        fresh: &mut Fresh,
    ) -> Result<()> {
        // Rows that no statement picks stay as they were captured, and so can break nothing.
        let conditions = edits.iter().filter_map(|index| match &self.changes[*index].edit {
            Edit::Update { condition, .. } | Edit::Delete { condition } => Some(rows.picks(condition, None)),
            Edit::Insert { .. } => None,
        });
        let conditions: Vec<Expr> = conditions.collect();
        if conditions.iter().all(|condition| !condition.can_fail() && !condition.columns().is_empty()) {
            rows.plan = rows.plan.filter(vec![Expr::any(conditions)]);
        }
        let (mut alive, mut breaches) = (None, vec![]);
        for &index in edits {
            let (set, condition) = match &self.changes[index].edit {
                Edit::Update { set, condition } => (Some(set), condition),
                Edit::Delete { condition } => (None, condition),
                Edit::Insert { .. } => continue,
            };
            let picked = is_true(rows.picks(condition, alive));
            let picked = Expr::from(name(&mut rows.plan, picked, fresh));
            let old = rows.row.clone();
            match set {
                Some(set) => rows.update(set, picked.clone(), fresh),
                None => {
                    let survives = Expr::all(alive.map(Expr::from).into_iter().chain([not(picked.clone())]));
                    alive = Some(name(&mut rows.plan, survives, fresh));
                }
            }
            let values: Vec<_> = set.into_iter().flatten().map(|(at, _)| (*at, old[at], rows.row[at])).collect();
            for &class in &self.candidates[index] {
                let declared = &self.presumed.declaration.classes[class];
                if let Some(breach) = breach(declared, scopes.get(&class).copied(), &picked, &values)? {
                    breaches.push(((index, class), breach));
                }
            }
        }
        let mut doubtful = vec![];
        find_doubtful(&rows.plan, &mut bounds, &mut doubtful);
        if breaches.is_empty() && doubtful.is_empty() {
            return Ok(());
        }
        let (fits, breaches): (Vec<_>, Vec<_>) = breaches.into_iter().unzip();
        let any_breach = breaches.into_iter().map(|breach| Aggregate::new(Fold::Max, breach, false));
        let evaluated = doubtful.into_iter().map(|column| Aggregate::new(Fold::Count, column.into(), false));
        let aggregates = any_breach.chain(evaluated).map(|aggregate| aggregate.map(|a| (fresh.column(a.ty), a)));
        let aggregates = aggregates.collect::<Result<_>>()?;
        self.validations.push(Validation { plan: algebra::prune(rows.plan.aggregate(vec![], aggregates)), fits });
        Ok(())
    }
}

fn bounds_of(statistics: &ColumnStatistics) -> Bounds {
    Bounds { range: statistics.range.clone(), nullable: statistics.nullable, can_fail: false }
}

/// Finds the columns whose computation might fail, going by the `bounds` of those that they are computed from.
fn find_doubtful(plan: &Plan, bounds: &mut BTreeMap<Column, Bounds>, doubtful: &mut Vec<Column>) {
    let Plan::Extend { input, column, value } = plan else { return };
    find_doubtful(input, bounds, doubtful);
    let own = value.bounds(&|column| bounds.get(&column).cloned().unwrap_or(Bounds::ANY));
    if own.can_fail {
        doubtful.push(*column);
    }
    bounds.insert(*column, Bounds { can_fail: false, ..own });
}

/// The condition that a statement does to a row what the class does not allow, if there can be such a row.
/// `values` has the position, the old value and the new value of each column that it sets.
fn breach(
    class: &Class,
    scope: Option<Column>,
    picked: &Expr,
    values: &[(usize, Column, Column)],
) -> Result<Option<Expr>> {
    let out_of_scope = scope.map(|scope| not(scope.into()));
    if class.action == Action::Delete {
        return Ok(out_of_scope.map(|outside| Expr::all([picked.clone(), outside])));
    }
    let mut breaches = vec![];
    for (position, old, new) in values {
        let outside = within(domain_of(class, *position), (*new).into())?.map(|within| not(is_true(within)));
        let reasons: Vec<Expr> = out_of_scope.iter().cloned().chain(outside).collect();
        if !reasons.is_empty() {
            breaches.push(Expr::all([not(identical(*old, *new)?), Expr::any(reasons)]));
        }
    }
    Ok((!breaches.is_empty()).then(|| Expr::any(breaches)))
}

/// Whether a value has stayed just as it was. A query can tell 1.5 from 1.50, so a statement that turns one into the
/// other changes the row.
fn identical(old: Column, new: Column) -> Result<Expr> {
    Ok(same(Expr::from(old).spelling()?, Expr::from(new).cast(old.ty)?.spelling()?))
}

/// The values that a class lets a column be given.
fn domain_of(class: &Class, position: usize) -> &Domain {
    let Action::Update(domains) = &class.action else { return &Domain::Any };
    domains.iter().find(|(at, _)| *at == position).map_or(&Domain::Any, |(_, domain)| domain)
}

/// The condition that a value lies in a domain, unless all do.
fn within(domain: &Domain, value: Expr) -> Result<Option<Expr>> {
    let compare =
        |function, with: &Value| Expr::call(function, vec![value.clone(), Expr::Literal(with.clone(), value.ty())]);
    Ok(match domain {
        Domain::Any => None,
        Domain::List(values) => {
            let null = values.contains(&Value::Null).then(|| is_null(value.clone()));
            Some(Expr::any([Expr::call(Function::In(values.clone().into()), vec![value])?].into_iter().chain(null)))
        }
        Domain::Between(low, high) => {
            Some(Expr::all([compare(Function::GreaterOrEqual, low)?, compare(Function::LessOrEqual, high)?]))
        }
    })
}

fn check_parameter(index: usize, value: &Value, declaration: &Declaration) -> Result<()> {
    let parameter = &declaration.parameters[index];
    match within(&parameter.domain, Expr::Literal(value.clone(), parameter.ty))?.map(Expr::simplify).transpose()? {
        Some(within) if within != true.into() => {
            let (name, ty) = (&parameter.name, parameter.ty);
            let value = value.to_text(ty).unwrap_or("NULL".into());
            let declared = parameter.max_chars.map_or(ty.to_string(), |chars| format!("varchar({chars})"));
            let line = format!("SET ${name} {declared} DEFAULT {}", parameter.default.to_sql(ty));
            Err(Error::new(Code::UNDECLARED, format!("{value} is outside the values declared for ${name}"))
                .with_hint(advice(&line)))
        }
        _ => Ok(()),
    }
}

fn assigned(edit: &Edit) -> Vec<usize> {
    if let Edit::Update { set, .. } = edit { set.iter().map(|(position, _)| *position).collect() } else { vec![] }
}

/// The classes that the statement's text fits.
fn candidates(change: &Change, declaration: &Declaration) -> Result<Vec<usize>> {
    let fits = |class: &Class| match (&class.action, &change.edit) {
        (Action::Insert, Edit::Insert { .. }) => true,
        (Action::Update(_), Edit::Update { .. }) | (Action::Delete, Edit::Delete { .. }) => {
            let (settable, readable) = (class.settable(), class.readable());
            assigned(&change.edit).iter().all(|at| settable.contains(at))
                && change.reads.iter().all(|at| readable.contains(at))
        }
        _ => false,
    };
    let mut fitting: Vec<_> = on_table(declaration, &change.table).filter(|(_, class)| fits(class)).collect();
    if fitting.is_empty() {
        let message = format!("no declared class admits this change to \"{}\"", change.table);
        return Err(undeclared(change, message, declaration));
    }
    fitting.sort_by_key(|(_, class)| (class.is_combination, class.readable().len()));
    // A class that sets the same limits as a narrower one would only make the validation read more.
    let are_alike = |a: &Class, b: &Class| {
        a.scope == b.scope && assigned(&change.edit).into_iter().all(|at| domain_of(a, at) == domain_of(b, at))
    };
    let is_first = |place: &usize| !fitting[..*place].iter().any(|(_, earlier)| are_alike(earlier, fitting[*place].1));
    Ok((0..fitting.len()).filter(is_first).map(|place| fitting[place].0).collect())
}

fn undeclared(change: &Change, message: String, declaration: &Declaration) -> Error {
    let set = assigned(&change.edit);
    let by: BTreeSet<usize> = change.reads.iter().copied().filter(|at| !set.contains(at)).collect();
    let class = Class::of(&declaration.tables[&change.table], change.action(), (!by.is_empty()).then_some(&by));
    Error::new(Code::UNDECLARED, message).with_hint(advice(&class.text)).at(change.position)
}

fn advice(line: &str) -> String {
    format!("{ADVICE}{line}")
}

/// The line of `ALLOW` for lack of which a scenario was refused, if there is one that would admit it.
pub fn missing_line(refusal: &Error) -> Option<&str> {
    refusal.hint.as_deref()?.strip_prefix(ADVICE)
}
