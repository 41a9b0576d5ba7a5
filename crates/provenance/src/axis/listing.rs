//! Finding the outcomes of a small table's variables, by running the statements on each at every point.
//!
//! An outcome's tag is the number of the set of points at which it holds. Outcomes of different variables that hold at the
//! same points, as those of one family of plans may, are then added up together.

use std::collections::HashMap;

use algebra::{JoinKind, Plan, Vary, prune};
use exact::{Column, Expr, Function, Result, Type, Value, Vector};
use itertools::Itertools;
use keys::numbering::{Keys, Numbered};

use super::Family;
use super::outcomes::{Tag, Tagged};
use crate::build::same;
use crate::rows::Rows;

/// Of a variable and a point.
const PAIRS_MAX: usize = 1 << 22;
/// However far the thresholds are shrunk.
const VARIABLES_ALWAYS_LISTED: usize = 256;
/// Of one variable. It must also have so many points for each.
const OUTCOMES_MAX: usize = 32;
const POINTS_AN_OUTCOME: usize = 2;
/// So many points are tried first, which mostly shows if there are too many outcomes.
const POINTS_TRIED: usize = 2 * OUTCOMES_MAX;

impl Family<'_> {
    /// Joins each row to its outcomes under the `Vary`, unless there are too many.
    pub(super) async fn list_outcomes(&mut self, rows: &mut Tagged, vary: &Vary) -> Result<bool> {
        let (read, count) = (vary.reads().unique().collect_vec(), self.points.rows.count);
        let distinct = origin(&rows.plan, &read).clone().aggregate(read.clone(), vec![]);
        let variables = match self
            .thresholds
            .shrink(PAIRS_MAX / count)
            .max(VARIABLES_ALWAYS_LISTED.min(PAIRS_MAX / count)) as u64
        {
            _ if read.is_empty() => Some(Rows { count: 1, columns: vec![] }),
            most if read.iter().any(|own| self.count_values(&distinct, *own) > most as f64) => None,
            most => self.keeper.run(prune(distinct), most).await?,
        };
        let Some(mut variables) = variables.filter(|variables| variables.count > 0) else { return Ok(false) };
        variables.columns.push(numbers((0..variables.count as i64).collect()));
        let (variable, held) = (self.fresh.column(Type::Int8), self.keeper.hold(variables.clone())?);
        let scan = self.scan(held, [&read[..], &[variable]].concat());

        let some = (0..count as u32).step_by(count.div_ceil(POINTS_TRIED)).collect_vec();
        if some.len() < count && self.outcomes_at(&self.points.rows.take(&some), &scan, vary).await?.is_none() {
            return Ok(false);
        }
        let Some(outcomes) = self.outcomes_at(&self.points.rows, &scan, vary).await? else { return Ok(false) };
        let (sets, members) = outcomes.sets_of_points(count);
        let owners = outcomes.numbered.firsts.iter().map(|pair| outcomes.variables[*pair as usize]).collect_vec();
        let mut table = variables.take(&owners);
        table.columns.extend(outcomes.values.take(&outcomes.numbered.firsts).columns.into_iter().chain([sets]));

        let (twins, column) =
            (read.iter().map(|own| self.fresh.column(own.ty)).collect_vec(), self.fresh.column(Type::Int8));
        let names =
            twins.iter().copied().chain([variable]).chain(vary.after.iter().map(|(_, own)| *own)).chain([column]);
        let held = self.keeper.hold(table)?;
        let on = read
            .iter()
            .zip(&twins)
            .map(|(own, twin)| Ok(same(spelled(*own)?, spelled(*twin)?)))
            .collect::<Result<_>>()?;
        rows.plan = rows.plan.take().join(JoinKind::Inner, self.scan(held, names.collect()), on);

        let first = Expr::call(Function::Multiply, vec![column.into(), Expr::integer(count as i64)])?;
        let member = Expr::call(Function::Add, vec![first, self.points.parameter(0)])?;
        rows.tags.push(Tag {
            column,
            holds: Expr::call(Function::In(members.into()), vec![member])?,
            variable: vec![variable],
        });
        rows.copies *= outcomes.most as f64;
        Ok(true)
    }

    fn count_values(&self, plan: &Plan, column: Column) -> f64 {
        self.rows(&plan.clone().aggregate(vec![column], vec![]))
    }

    /// None if some variable has too many. The last column of the `variables` numbers them.
    async fn outcomes_at(&mut self, points: &Rows, variables: &Plan, vary: &Vary) -> Result<Option<Outcomes>> {
        let point = self.points.types().map(|ty| self.fresh.column(ty)).collect_vec();
        let held = self.keeper.hold(points.clone())?;
        let pairs = variables.clone().join(JoinKind::Inner, self.scan(held, point.clone()), vec![]);
        let mut plan =
            self.valuation.fill(Plan::Vary { input: Box::new(pairs), vary: vary.clone() }, &mut self.fresh)?;
        plan.walk_mut(&mut |operator| super::lift::fill(operator, self.points, &point));
        let whose = [*variables.columns().last().expect("they are numbered"), point[0]];
        let plan = plan.keep(vary.after.iter().map(|(_, column)| *column).chain(whose).collect());
        let Some(mut values) = self.keeper.run(prune(plan), u64::MAX).await? else { return Ok(None) };

        let points = integers(&values.columns.pop().expect("it has the points"));
        let mut keys = Keys::new(values.count);
        values.columns.iter().for_each(|column| keys.push_vector(column));
        let (numbered, variables) = (keys.number(), integers(&values.columns.pop().expect("it has the variables")));
        let most =
            numbered.firsts.iter().map(|pair| variables[*pair as usize]).counts().into_values().max().unwrap_or(1);
        let are_few = most <= OUTCOMES_MAX.min(self.points.rows.count / POINTS_AN_OUTCOME);
        Ok(are_few.then_some(Outcomes { variables, points, values, numbered, most }))
    }
}

/// The pairs of a variable and a point at which it is not deleted.
struct Outcomes {
    variables: Vec<u32>,
    points: Vec<u32>,
    values: Rows,
    /// By the variable and its values.
    numbered: Numbered,
    /// Of one variable.
    most: usize,
}

impl Outcomes {
    /// The number of each outcome's set, and `set × count + point` for each point of each set.
    fn sets_of_points(&self, count: usize) -> (Vector, Vec<Value>) {
        let mut own = vec![vec![]; self.numbered.firsts.len()];
        self.numbered.ids.iter().zip(&self.points).for_each(|(outcome, point)| own[*outcome as usize].push(*point));
        let (mut sets, mut members) = (HashMap::new(), vec![]);
        let number = |mut points: Vec<u32>| {
            let next = sets.len() as i64;
            points.sort_unstable();
            *sets.entry(points).or_insert_with_key(|points| {
                members.extend(points.iter().map(|point| Value::Int(next * count as i64 + i64::from(*point))));
                next
            })
        };
        (numbers(own.into_iter().map(number).collect()), members)
    }
}

fn numbers(values: Vec<i64>) -> Vector {
    Vector::narrow(values.into(), Type::Int8, None)
}

fn integers(numbers: &Vector) -> Vec<u32> {
    match &numbers.data {
        exact::Data::Narrow { values, .. } => values.iter().map(|number| *number as u32).collect(),
        _ => numbers.values().map(|number| number.digits().expect("it is an integer") as u32).collect(),
    }
}

/// What is equal only for identical values.
fn spelled(column: Column) -> Result<Expr> {
    Expr::from(column).spelling()
}

/// The smallest part of a plan that has every combination of these columns that the plan has.
fn origin<'a>(plan: &'a Plan, columns: &[Column]) -> &'a Plan {
    let unpadded = match plan {
        Plan::Join { kind: JoinKind::Full, .. } => 0,
        Plan::Join { kind: JoinKind::Inner, .. } => 2,
        _ => 1,
    };
    let has_all = |input: &&Plan| columns.iter().all(|column| input.columns().contains(column));
    plan.inputs().into_iter().take(unpadded).find(has_all).map_or(plan, |input| origin(input, columns))
}
