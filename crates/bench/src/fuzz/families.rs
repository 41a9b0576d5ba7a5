//! Families of scenarios that are made from one: the points of a sweep, and the subsets of `COMPARE SHAPLEY`.

use itertools::Itertools;

use super::case::{Case, Request};
use crate::random::Random;
use crate::sql::{Expr, Form, Kind, Statement};

/// Enough to be answered together, and to have few outcomes for their number.
const POINTS: usize = 9;
const SHAPLEY_STATEMENTS: std::ops::RangeInclusive<usize> = 2..=4;

/// The manual's definition of `draw`, which PostgreSQL runs.
pub fn create_draw() -> &'static str {
    let manual = include_str!("../../../../docs/sql.md");
    let rest = &manual[manual.find("CREATE FUNCTION draw").expect("the manual defines it")..];
    rest.split_once("\n\n").expect("more follows").0
}

/// One statement, and the plain requests that define its answer.
pub struct Family {
    pub sql: String,
    /// How many columns come before those of the `SELECT`. The first numbers the points.
    pub inputs: usize,
    pub members: Vec<Request>,
}

impl Case {
    /// A sweep in which some of the request's constants differ, and some of its statements pick rows by a draw.
    pub fn sweep_around(&self, request: &Request) -> Option<Family> {
        let Request::Scenario { statements, outer } = request else { return None };
        let mut random = Random::new(self.family_seed?.wrapping_add(statements.len() as u64));
        let mut statements = statements.clone();
        let mut inputs = vec![(0..POINTS).map(|point| point.to_string()).collect_vec()];
        statements.iter_mut().for_each(|statement| self.open(statement, &mut inputs, &mut random));
        let text = statements.iter().join("; ");
        let names = (0..inputs.len()).map(input).join(", ");
        let rows = (0..POINTS).map(|point| format!("({})", inputs.iter().map(|own| &own[point]).join(", "))).join(", ");
        let select = outer.as_ref().map_or(format!("SELECT * FROM {}", self.capture.name), ToString::to_string);
        let member = |point: usize| {
            let fill = |text: &mut String| {
                inputs.iter().enumerate().for_each(|(place, own)| *text = text.replace(&input(place), &own[point]));
            };
            let mut statements = statements.clone();
            statements.iter_mut().for_each(|statement| each_literal(statement, &fill));
            Request::Scenario { statements, outer: outer.clone() }
        };
        // An input that nothing uses is an error.
        text.contains(&input(0)).then(|| Family {
            sql: format!("WHAT IF ({text}) SWEEP ({names}) IN (VALUES {rows}) {select}"),
            inputs: inputs.len(),
            members: (0..POINTS).map(member).collect(),
        })
    }

    fn open(&self, statement: &mut Statement, inputs: &mut Vec<Vec<String>>, random: &mut Random) {
        let mut new_input = |samples: &[String], ty: String, random: &mut Random| {
            let some = &samples[..samples.len().min(*random.pick(&[2, 3, POINTS]))];
            inputs.push((0..POINTS).map(|_| format!("CAST({} AS {ty})", random.pick(some))).collect());
            input(inputs.len() - 1)
        };
        if let Statement::Set { parameter, value } = statement
            && let Some(own) =
                self.capture.parameters.iter().find(|own| own.name == *parameter && !own.samples.is_empty())
        {
            *value = format!(
                "CASE WHEN {} < 2 THEN {} ELSE {} END",
                input(0),
                format_args!("CAST({value} AS {})", own.ty),
                format_args!("CAST({} AS {})", random.pick(&own.samples), own.ty)
            );
        }
        let Some(table) = self.tables.iter().find(|table| statement.table() == Some(&table.name)) else { return };
        let column = |name: &str| table.columns.iter().find(|column| column.name == name);
        if let Statement::Update { set, .. } = statement
            && let Some((own, value)) = set.first_mut().and_then(|(name, value)| Some((column(name)?, value)))
            && !own.samples.is_empty()
            && random.chance(50)
        {
            let drawn = Expr::literal(value.kind, new_input(&own.samples, own.ty.to_string(), random));
            let adds = matches!(own.ty.kind(), Kind::Integer | Kind::Number) && random.chance(50);
            *value =
                if adds { Expr::literal(value.kind, format!("{drawn} + {}.{}", table.name, own.name)) } else { drawn };
        }
        let classes = self.capture.classes.iter().filter(|class| class.table == table.name);
        let is_readable =
            |name: &String| classes.clone().all(|class| class.by.as_ref().is_none_or(|by| by.contains(name)));
        let keys = table.columns.iter().filter(|own| own.ty.kind() == Kind::Integer && is_readable(&own.name));
        let keys = keys.map(|own| format!("{}.{}", table.name, own.name)).chain(["7".into()]).collect_vec();
        if let Some(filter) = statement.filter_mut().filter(|_| random.chance(75)) {
            let (seed, key, share) = (input(0), random.pick(&keys), random.pick(&["0.2", "0.5", "0.9"]));
            filter.push(Expr::literal(Kind::Boolean, format!("(draw({seed}, {key}) < {share})")));
        }
    }

    /// The Shapley values of the request's statements, and each subset of those by its bits.
    pub fn shapley_of(&self, request: &Request) -> Option<(String, Vec<Request>)> {
        let statements = request.statements();
        self.family_seed.filter(|_| SHAPLEY_STATEMENTS.contains(&statements.len()))?;
        let subset = |bits: usize| {
            let members = (0..statements.len()).filter(|place| bits >> place & 1 == 1);
            Request::Scenario { statements: members.map(|place| statements[place].clone()).collect(), outer: None }
        };
        Some((
            format!("WHAT IF ({}) COMPARE SHAPLEY", statements.iter().join("; ")),
            (0..1 << statements.len()).map(subset).collect(),
        ))
    }
}

fn input(place: usize) -> String {
    format!("$input{place}_")
}

fn each_literal(statement: &mut Statement, change: &impl Fn(&mut String)) {
    let mut in_expr = |expr: &mut Expr| {
        if let Form::Literal(text) = &mut expr.form {
            change(text);
        }
    };
    statement.filter_mut().into_iter().flatten().for_each(&mut in_expr);
    match statement {
        Statement::Update { set, .. } => set.iter_mut().for_each(|(_, value)| in_expr(value)),
        Statement::Set { value, .. } => change(value),
        _ => {}
    }
}

/// The definition of `COMPARE SHAPLEY`, as a query of `step, key, difference`. `worth` is one of `subset, key, value`, in
/// which a subset of the statements is told by its bits.
pub fn shapley_sql(statements: usize, worth: &str) -> String {
    format!(
        "WITH worth (subset, key, value) AS ({worth}),
         gains AS (
           SELECT step, key, sum((coalesce(b.value, 0) - coalesce(a.value, 0))
                                 * factorial(size) * factorial({statements} - size - 1)) AS gain
           FROM generate_series(1, {statements}) step CROSS JOIN (SELECT DISTINCT key FROM worth) keys
           JOIN generate_series(0, (1 << {statements}) - 1) others ON others & (1 << step - 1) = 0
           CROSS JOIN bit_count(others::bit(12)) size
           LEFT JOIN LATERAL (SELECT value FROM worth WHERE subset = others AND key = keys.key) a ON true
           LEFT JOIN LATERAL (SELECT value FROM worth WHERE subset = others + (1 << step - 1) AND key = keys.key) b ON true
           GROUP BY 1, 2),
         parts AS (
           SELECT *, mod(mod(gain, whole) + whole, whole) AS rest
           FROM gains, CAST('1e-' || scale(gain) AS numeric) unit, CAST(unit * factorial({statements}) AS numeric) whole)
         SELECT step, key, unit * (div(gain - rest, whole) + (row_number() OVER (PARTITION BY key ORDER BY rest DESC, step)
                                   <= div(sum(rest) OVER (PARTITION BY key), whole))::integer) AS difference
         FROM parts ORDER BY step, key"
    )
}
