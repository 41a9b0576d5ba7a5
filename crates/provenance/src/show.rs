//! A cell's terms, spelled out for a person.
//!
//! The spelling is itself a plan: the finest residual's expressions are printed with the stored columns left as gaps,
//! and each term fills the gaps with its own values.

use std::collections::HashMap;
use std::fmt::Debug;

use algebra::{Fresh, JoinKind, Plan, SortKey, Vary};
use exact::{Aggregate, Column, Columns, Expr, Function, Result, Type, Value};
use language::{Declaration, Field};

use crate::build::{name, only_if, same};
use crate::levels::Polynomials;
use crate::lift::PRESENT;
use crate::valuation::Valuation;
use crate::vary::over;

/// Marks a gap in a printed expression. No SQL text can hold it.
const GAP: char = '\0';

/// A column that takes more characters is spelled once, under a number, and not at each of its uses.
const SPELLED_CHARS_MAX: usize = 2000;

/// Pieces of text, and expressions whose values go between them.
type Phrase = Vec<Expr>;

struct Speller<'a> {
    declaration: &'a Declaration,
    /// The columns that scenarios can change: how they are computed, or which variable they are.
    computed: HashMap<Column, Expr>,
    variables: HashMap<Column, Phrase>,
    /// Those of a term, each in its brackets.
    conditions: Phrase,
    /// The conditions that are no longer applied, in their order.
    guards: Vec<Expr>,
    /// Whether conditions are still applied, since an operator above counts the rows that pass.
    keeps_filters: bool,
    /// How many columns have been given a number.
    numbered: usize,
    fresh: Fresh,
}

impl Polynomials {
    /// A plan for two text columns: a result row that meets the condition, and one of its terms. The condition is over
    /// the positions of the `fields`. Terms are placed as at the baseline, so one that no join matches there is left out.
    pub fn spelled(&self, declaration: &Declaration, fields: &[Field], condition: &Expr, limit: u64) -> Result<Plan> {
        let residual = &self.levels[0].residual;
        let outputs = residual.columns();
        let mut speller = Speller {
            declaration,
            computed: HashMap::new(),
            variables: HashMap::new(),
            conditions: vec![],
            guards: vec![],
            keeps_filters: false,
            numbered: 0,
            fresh: Fresh::after([residual]),
        };
        let cell = listed(fields.iter().zip(&outputs).map(|(field, column)| named(&field.name, *column)), ", ");
        let condition = over(condition, &outputs.iter().copied().enumerate().collect());

        let (mut plan, values): (Plan, Vec<Phrase>) = match top_aggregate(residual) {
            Some(groups) => {
                let (terms, on, values) = speller.terms_of(groups)?;
                (terms.join(JoinKind::Inner, unkept(residual.clone()).filter(vec![condition]), on), values)
            }
            _ => {
                let rows = speller.open(unkept(residual.clone()))?.filter(vec![condition]);
                (rows, outputs.iter().map(|output| speller.spell(&(*output).into())).collect())
            }
        };
        let term = [speller.conditions, vec![text("⟨")], listed(values, "; "), vec![text("⟩")]];
        let mut columns = vec![];
        for phrase in [cell, term.concat()] {
            columns.push(name(&mut plan, written(phrase)?, &mut speller.fresh));
        }
        let keys =
            columns.iter().map(|column| SortKey { column: *column, descending: false, nulls_first: false }).collect();
        let count = Expr::Literal(Value::Int(limit.min(i64::MAX as u64) as i64), Type::Int8);
        let first = Plan::Limit { input: Box::new(plan.keep(columns)), offset: Expr::null(Type::Int8), count };
        Valuation::baseline(declaration).apply(Plan::Sort { input: Box::new(first), keys })
    }
}

impl Speller<'_> {
    /// The plan's rows with all their columns, and with its conditions noted. Those are no longer applied, except
    /// under an operator that counts rows.
    fn open(&mut self, mut plan: Plan) -> Result<Plan> {
        match plan {
            Plan::Keep { input, .. } => return self.open(*input),
            Plan::Filter { input, conditions } => {
                let input = self.open(*input)?;
                self.note(&conditions);
                if self.keeps_filters {
                    return Ok(input.filter(conditions));
                }
                self.guards.extend(conditions);
                return Ok(input);
            }
            Plan::Aggregate { .. } | Plan::Union { .. } if !is_live(&plan) => return Ok(plan),
            Plan::Recursion { ref recursion, .. } => {
                for column in recursion.columns.iter().filter(|_| is_live(&plan)) {
                    self.variables.insert(*column, vec![text("recursion("), shown(*column), text(")")]);
                }
                return Ok(plan);
            }
            Plan::Aggregate { .. } => return self.open_groups(plan),
            Plan::Union { inputs, columns } => return self.open_union(inputs, columns),
            _ => {}
        }
        let counts_rows =
            matches!(plan, Plan::Limit { .. } | Plan::Window { .. } | Plan::Join { kind: JoinKind::Full, .. });
        let opened = if matches!(&plan, Plan::Join { kind, .. } if kind.is_existence_test()) { 1 } else { usize::MAX };
        let kept_filters = self.keeps_filters;
        self.keeps_filters |= counts_rows;
        for input in plan.inputs_mut().into_iter().take(opened) {
            *input = self.open(input.take())?;
        }
        self.keeps_filters = kept_filters;
        match &plan {
            Plan::Extend { column, value, .. } => match self.spell(value) {
                phrase if is_long(&phrase) => self.define(*column, phrase),
                _ => _ = self.computed.insert(*column, value.clone()),
            },
            Plan::Vary { vary, .. } => self.name_variables(vary),
            Plan::Join { kind, on, .. } if !kind.is_existence_test() => self.note(on),
            Plan::Window { input, window } if is_live(input) => {
                for (column, call) in &window.calls {
                    let arguments = listed(call.arguments.iter().map(|argument| self.spell(argument)), ", ");
                    let keys = listed(window.sort_keys().iter().map(|key| self.spell(&key.column.into())), ", ");
                    let phrase = [called(&call.function, arguments), vec![text(" over (")], keys, vec![text(")")]];
                    self.define(*column, phrase.concat());
                }
            }
            _ => {}
        }
        self.guard(&mut plan);
        Ok(plan)
    }

    /// Has a column spelled so. A long phrase stands among the conditions, as `[#1 := …]`.
    fn define(&mut self, column: Column, mut phrase: Phrase) {
        if is_long(&phrase) {
            self.numbered += 1;
            let number = format!("#{}", self.numbered);
            self.note_spelled([vec![text(&format!("{number} := "))], phrase].concat());
            phrase = vec![text(&number)];
        }
        self.variables.insert(column, phrase);
    }

    /// Keeps an operator from failing on the rows that the conditions below it would have dropped.
    fn guard(&self, operator: &mut Plan) {
        let available: Columns = operator.inputs().into_iter().flat_map(Plan::columns).collect();
        let guards = self.guards.iter().filter(|guard| guard.columns().is_subset(&available));
        for expr in operator.exprs_mut().into_iter().filter(|expr| expr.can_fail() && !expr.columns().is_empty()) {
            *expr = guards.clone().rev().fold(expr.clone(), |value, guard| only_if(guard.clone(), value));
        }
    }

    /// An aggregate's rows, each beside each of its terms. A result is spelled as the fold of that term.
    fn open_groups(&mut self, mut groups: Plan) -> Result<Plan> {
        let Plan::Aggregate { additive, .. } = &mut groups else { unreachable!("it is an aggregate") };
        *additive = false;
        let (terms, on, folds) = self.terms_of(&groups)?;
        groups.defines().into_iter().zip(folds).for_each(|(column, fold)| self.define(column, fold));
        for key in &on {
            let [twin, Expr::Column(key)] = key.args() else { unreachable!("it compares a key with its twin") };
            self.computed.insert(*key, twin.clone());
        }
        Ok(terms.join(JoinKind::Inner, groups, on))
    }

    /// An opened copy of an aggregate's input, the conditions that match a row with its group, and each fold of a row.
    fn terms_of(&mut self, groups: &Plan) -> Result<(Plan, Vec<Expr>, Vec<Phrase>)> {
        let Plan::Aggregate { input, keys, aggregates, .. } = groups else { unreachable!("it is an aggregate") };
        let terms = input.renumbered(&mut self.fresh);
        let twins: HashMap<Column, Column> = input.columns().into_iter().zip(terms.columns()).collect();
        let terms = self.open(terms)?;
        let fold = |(_, aggregate): &(Column, Aggregate)| {
            let mut argument = aggregate.argument.clone();
            argument.replace(&mut |part| if let Expr::Column(c) = part { Some(twins[c].into()) } else { None });
            called(&aggregate.fold, self.spell(&argument))
        };
        let on = keys.iter().map(|key| same(twins[key].into(), (*key).into())).collect();
        Ok((terms, on, aggregates.iter().map(fold).collect()))
    }

    /// Each branch spells its own conditions and values, and hands them on in further columns.
    fn open_union(&mut self, branches: Vec<Plan>, mut columns: Vec<Column>) -> Result<Plan> {
        let around = std::mem::take(&mut self.conditions);
        let mut inputs = vec![];
        for branch in branches {
            let mut own = branch.columns();
            let mut rows = self.open(branch)?;
            let mut phrases: Vec<Phrase> = own.iter().map(|column| self.spell_operand(*column)).collect();
            phrases.push(std::mem::take(&mut self.conditions));
            for phrase in phrases {
                own.push(name(&mut rows, written(phrase)?, &mut self.fresh));
            }
            inputs.push(rows.keep(own));
        }
        let texts: Vec<Column> = (0..=columns.len()).map(|_| self.fresh.column(Type::Text)).collect();
        self.variables.extend(columns.iter().zip(&texts).map(|(column, text)| (*column, vec![(*text).into()])));
        self.conditions = [around, vec![texts[columns.len()].into()]].concat();
        columns.extend(texts);
        Ok(Plan::Union { inputs, columns })
    }

    /// A column, so that it can stand beside an operator.
    fn spell_operand(&self, column: Column) -> Phrase {
        let phrase = self.spell(&column.into());
        match self.with_gaps(&column.into(), &mut vec![]) {
            Expr::Call { .. } => [vec![text("(")], phrase, vec![text(")")]].concat(),
            _ => phrase,
        }
    }

    fn note(&mut self, conditions: &[Expr]) {
        for condition in conditions {
            self.note_spelled(self.spell(condition));
        }
    }

    fn note_spelled(&mut self, condition: Phrase) {
        self.conditions.extend([vec![text("[")], condition, vec![text("] · ")]].concat());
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
            self.note_spelled(field(" stays"));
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

fn is_long(phrase: &Phrase) -> bool {
    let chars = |piece: &Expr| if let Some(Value::Text(text)) = piece.literal() { text.len() } else { 1 };
    phrase.iter().map(chars).sum::<usize>() > SPELLED_CHARS_MAX
}

fn written(phrase: Phrase) -> Result<Expr> {
    Expr::call(Function::Concat, [vec![text("")], phrase].concat())
}

fn called(function: &impl Debug, arguments: Phrase) -> Phrase {
    [vec![text(&format!("{function:?}(").to_lowercase())], arguments, vec![text(")")]].concat()
}

/// Whether it has a variable or a parameter.
fn is_live(plan: &Plan) -> bool {
    let has_parameter = |expr: &Expr| expr.contains(&|part| matches!(part, Expr::Parameter(..)));
    plan.contains(&|node| matches!(node, Plan::Vary { .. }) || node.exprs().into_iter().any(has_parameter))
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
        Plan::Recursion { .. } => None,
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
