//! A cell's terms, spelled out for a person.
//!
//! The spelling is itself a plan: the finest residual's expressions are printed with the stored columns left as gaps,
//! and each term fills the gaps with its own values.

use std::collections::HashMap;

use algebra::{Fresh, JoinKind, Plan, SortKey, Vary};
use exact::{Column, Expr, Function, Result, Type, Value};
use language::{Declaration, Field};

use crate::build::{name, same};
use crate::levels::Polynomials;
use crate::lift::PRESENT;
use crate::valuation::Valuation;
use crate::vary::over;

/// Marks a gap in a printed expression. No SQL text can hold it.
const GAP: char = '\0';

/// Pieces of text, and expressions whose values go between them.
type Phrase = Vec<Expr>;

struct Speller<'a> {
    declaration: &'a Declaration,
    /// The columns that scenarios can change: how they are computed, or which variable they are.
    computed: HashMap<Column, Expr>,
    variables: HashMap<Column, Phrase>,
    conditions: Vec<Phrase>,
}

impl Polynomials {
    /// A plan for two text columns: a result row that meets the condition, and one of its terms. The condition is over
    /// the positions of the `fields`. Terms are placed as at the baseline, so one that no join matches there is left out.
    pub fn spelled(&self, declaration: &Declaration, fields: &[Field], condition: &Expr, limit: u64) -> Result<Plan> {
        let residual = &self.levels[self.finest_stored()].residual;
        let outputs = residual.columns();
        let mut speller =
            Speller { declaration, computed: HashMap::new(), variables: HashMap::new(), conditions: vec![] };
        let mut fresh = Fresh::after([residual]);
        let cell = listed(fields.iter().zip(&outputs).map(|(field, column)| named(&field.name, *column)), ", ");
        let condition = over(condition, &outputs.iter().copied().enumerate().collect());

        let (mut plan, values): (Plan, Vec<Phrase>) = match top_aggregate(residual) {
            Some(Plan::Aggregate { input, keys, aggregates, .. }) => {
                let mut terms = input.renumbered(&mut fresh);
                let twins: HashMap<Column, Column> = input.columns().into_iter().zip(terms.columns()).collect();
                terms = speller.open(terms)?;
                let mut values = vec![];
                for (_, aggregate) in aggregates {
                    let mut argument = aggregate.argument.clone();
                    argument.replace(&mut |part| if let Expr::Column(c) = part { Some(twins[c].into()) } else { None });
                    let fold = format!("{:?}(", aggregate.fold).to_lowercase();
                    values.push([vec![text(&fold)], speller.spell(&argument), vec![text(")")]].concat());
                }
                let on = keys.iter().map(|key| same(twins[key].into(), (*key).into())).collect();
                (terms.join(JoinKind::Inner, unkept(residual.clone()).filter(vec![condition]), on), values)
            }
            _ => {
                let rows = speller.open(unkept(residual.clone()))?.filter(vec![condition]);
                (rows, outputs.iter().map(|output| speller.spell(&(*output).into())).collect())
            }
        };
        let bracketed = |condition: &Phrase| [vec![text("[")], condition.clone(), vec![text("] · ")]].concat();
        let term = [
            speller.conditions.iter().flat_map(bracketed).collect(),
            vec![text("⟨")],
            listed(values, "; "),
            vec![text("⟩")],
        ];
        let mut columns = vec![];
        for phrase in [cell, term.concat()] {
            columns.push(name(&mut plan, Expr::call(Function::Concat, [vec![text("")], phrase].concat())?, &mut fresh));
        }
        let keys =
            columns.iter().map(|column| SortKey { column: *column, descending: false, nulls_first: false }).collect();
        let count = Expr::Literal(Value::Int(limit.min(i64::MAX as u64) as i64), Type::Int8);
        let first = Plan::Limit { input: Box::new(plan.keep(columns)), offset: Expr::null(Type::Int8), count };
        Valuation::baseline(declaration).apply(Plan::Sort { input: Box::new(first), keys })
    }
}

impl Speller<'_> {
    /// The plan's rows with all their columns, and with its conditions noted and no longer applied.
    fn open(&mut self, plan: Plan) -> Result<Plan> {
        Ok(match plan {
            Plan::Keep { input, .. } => self.open(*input)?,
            Plan::Filter { input, conditions } => {
                let input = self.open(*input)?;
                self.note(&conditions);
                input
            }
            Plan::Extend { input, column, value } => {
                self.computed.insert(column, value.clone());
                self.open(*input)?.extend(column, value)
            }
            Plan::Vary { input, vary } => {
                let input = Box::new(self.open(*input)?);
                self.name_variables(&vary);
                Plan::Vary { input, vary }
            }
            Plan::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, on } => {
                let (left, right) = (self.open(*left)?, self.open(*right)?);
                self.note(&on);
                left.join(kind, right, on)
            }
            Plan::Join { kind, left, right, on } => self.open(*left)?.join(kind, *right, on),
            other => other,
        })
    }

    fn note(&mut self, conditions: &[Expr]) {
        let spelled: Vec<Phrase> = conditions.iter().map(|condition| self.spell(condition)).collect();
        self.conditions.extend(spelled);
    }

    /// A variable is named by its captured values: `plans(plan_id=7, rate=0.002).rate`.
    fn name_variables(&mut self, vary: &Vary) {
        let table = &self.declaration.tables[&vary.table];
        let values = vary
            .before
            .iter()
            .filter(|(position, _)| *position != PRESENT)
            .map(|(position, column)| named(&table.columns[*position].name, *column));
        let variable = [vec![text(&format!("{}(", table.name))], listed(values, ", "), vec![text(")")]].concat();
        let field = |name: &str| [variable.clone(), vec![text(name)]].concat();
        for (position, column) in &vary.after {
            let name = table.columns.get(*position).map_or(" stays".into(), |column| format!(".{}", column.name));
            self.variables.insert(*column, field(&name));
        }
        if vary.deletes {
            self.conditions.push(field(" stays"));
        }
    }

    fn spell(&self, expr: &Expr) -> Phrase {
        let mut gaps = vec![];
        let printed = self.with_gaps(expr, &mut gaps).to_string();
        let mut phrase = vec![];
        for (index, piece) in printed.split(&format!("'{GAP}")).enumerate() {
            let (gap, rest) = piece.split_once(&format!("{GAP}'")).filter(|_| index > 0).unwrap_or(("", piece));
            phrase.extend(gap.parse::<usize>().ok().into_iter().flat_map(|gap| gaps[gap].clone()));
            phrase.push(text(rest));
        }
        phrase
    }

    fn with_gaps(&self, expr: &Expr, gaps: &mut Vec<Phrase>) -> Expr {
        let mut expr = expr.clone();
        expr.replace(&mut |part| {
            gaps.push(match part {
                Expr::Column(column) if self.computed.contains_key(column) => {
                    return Some(self.with_gaps(&self.computed[column], gaps));
                }
                Expr::Call { function: Function::Cast, args, .. } if !part.call_can_fail() => {
                    return Some(self.with_gaps(&args[0], gaps));
                }
                Expr::Column(column) => self.variables.get(column).cloned().unwrap_or_else(|| vec![shown(*column)]),
                Expr::Parameter(index, _) => vec![text(&format!("${}", self.declaration.parameters[*index].name))],
                _ => return None,
            });
            Some(text(&format!("{GAP}{}{GAP}", gaps.len() - 1)))
        });
        expr
    }
}

fn text(text: &str) -> Expr {
    Expr::Literal(Value::Text(text.into()), Type::Text)
}

fn shown(column: Column) -> Expr {
    let args = vec![Expr::from(column).cast(Type::Text).expect("every type has a text form"), text("NULL")];
    Expr::Call { function: Function::Coalesce, args, ty: Type::Text }
}

fn named(name: &str, column: Column) -> Phrase {
    vec![text(&format!("{name}=")), shown(column)]
}

fn listed(phrases: impl IntoIterator<Item = Phrase>, separator: &str) -> Phrase {
    phrases.into_iter().collect::<Vec<_>>().join(&text(separator))
}

fn top_aggregate(plan: &Plan) -> Option<&Plan> {
    match plan {
        Plan::Aggregate { .. } => Some(plan),
        _ => plan.inputs().first().filter(|_| plan.inputs().len() == 1).and_then(|input| top_aggregate(input)),
    }
}

/// The plan with the columns that the operators above its top aggregate drop.
fn unkept(mut plan: Plan) -> Plan {
    match plan {
        Plan::Keep { input, .. } => unkept(*input),
        Plan::Filter { ref mut input, .. }
        | Plan::Extend { ref mut input, .. }
        | Plan::Window { ref mut input, .. }
        | Plan::Series { ref mut input, .. }
        | Plan::Sort { ref mut input, .. }
        | Plan::Limit { ref mut input, .. } => {
            **input = unkept(input.take());
            plan
        }
        _ => plan,
    }
}
