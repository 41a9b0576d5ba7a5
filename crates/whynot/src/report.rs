//! The rows that answer `WHY NOT`.

use exact::{Code, Error, Expr, Fold, Function, Result, Type, Value};
use language::{Field, Operator, OperatorKind, Parameter, Wording, string_literal};

use crate::evidence::{About, Clue};
use crate::{Findings, Relaxations, Set};

pub fn fields() -> Vec<Field> {
    let types = [Type::Text, Type::Jsonb, Type::Text, Type::Jsonb, Type::Text];
    let names = ["verdict", "operators", "relaxed_sql", "row", "detail"];
    names.into_iter().zip(types).map(|(name, ty)| Field::new(name, ty)).collect()
}

/// Words the answer to one question.
pub struct Report<'a> {
    pub relaxations: &'a Relaxations,
    /// Of the query, just bound.
    pub wording: &'a Wording,
    /// The relaxable query, as it is bound.
    pub plan: &'a algebra::Plan,
    /// The query's.
    pub fields: &'a [Field],
    pub parameters: &'a [Parameter],
    /// The parameters' values in the scenario.
    pub values: &'a [Value],
}

/// The terms that serve scenarios have few clues. This is what the same set shows elsewhere.
#[derive(Clone, Copy)]
pub enum FurtherClues<'a> {
    None,
    WithoutScenario(&'a Relaxations, &'a Findings),
    OnTables(&'a Relaxations, &'a Findings),
}

/// The least and the greatest of some values.
struct Ends<'a> {
    least: &'a Value,
    greatest: &'a Value,
    ty: Type,
}

impl Report<'_> {
    /// The set's operators, each with its number, in the order of the query's text.
    fn operators(&self, set: Set) -> Vec<(usize, &Operator)> {
        let mut relaxed: Vec<_> =
            self.relaxations.operators.iter().enumerate().filter(|(at, _)| set.contains(*at)).collect();
        relaxed.sort_by_key(|(_, operator)| operator.position);
        relaxed
    }

    /// The query with the set relaxed.
    pub fn relaxed_sql(&self, set: Set) -> Result<String> {
        let operators: Vec<_> = self.operators(set).into_iter().map(|(_, operator)| operator).collect();
        self.wording.relaxed(&operators, self.parameters, self.values)
    }

    /// The row for a set whose relaxed query has a matching row. If the set is empty, the row was never missing.
    pub fn explanation(&self, set: Set, sql: &str, findings: &Findings, further: FurtherClues) -> Result<Vec<Value>> {
        let (row, rank) = findings.first.as_ref().expect("the query has a matching row");
        let relaxed = self.operators(set);
        let names = relaxed.iter().map(|(_, operator)| text(&operator.name));
        let sentences = relaxed.iter().flat_map(|(at, operator)| match operator.kind {
            OperatorKind::Limit => vec![self.about_limit(operator, *rank)],
            _ => {
                let own = match further {
                    FurtherClues::OnTables(relaxations, findings) => clues_of(*at, relaxations, findings),
                    _ => clues_of(*at, self.relaxations, findings),
                };
                let mut sentences = self.about_condition((*at, operator), &own, findings);
                if let FurtherClues::WithoutScenario(relaxations, findings) = further
                    && let earlier = clues_of(*at, relaxations, findings)
                    && earlier.len() > own.len()
                {
                    let mut more = self.about_condition((*at, operator), &earlier, findings);
                    more[0].insert_str(0, "  Without the scenario, ");
                    sentences.extend(more);
                }
                sentences
            }
        });
        let (verdict, detail) = match set {
            Set::EMPTY => ("present", "The row is in the result.".to_owned()),
            _ => ("explained", sentences.collect::<Vec<_>>().join("\n")),
        };
        let row =
            jsonb_object(self.fields.iter().zip(row).map(|(field, value)| (&*field.name, value.clone(), field.ty)))?;
        Ok(vec![text(verdict), jsonb_list(names, Type::Text)?, text(sql), row, text(&detail)])
    }

    /// The row for a question that no set explains. For each of its conjuncts, `found` has the text, and whether some
    /// row of the fully relaxed query meets it. It is None if that query fails. If only the rows `within` one conjunct
    /// were looked at, that is its text. The `further` sentences come last.
    pub fn no_source(
        &self,
        found: Option<&[(String, bool)]>,
        within: Option<&str>,
        further: Vec<String>,
    ) -> Vec<Value> {
        let parts = found.unwrap_or_default();
        let list = |met: bool| parts.iter().filter(move |(_, found)| *found == met).map(|(part, _)| part.as_str());
        let (unmet, met) = (list(false).collect::<Vec<_>>(), list(true).collect::<Vec<_>>());
        let detail = match &unmet[..] {
            [] if met.len() < 2 => "No relaxed query that runs has such a row.".to_owned(),
            [] => format!("There is data for each of {}, but no row has them together.", met.join(" and ")),
            _ => match within {
                Some(part) if unmet.contains(&part) => format!("Even with everything relaxed, no row has {part}."),
                _ => {
                    let with = within.map(|part| format!(" with {part}")).unwrap_or_default();
                    format!("Even with everything relaxed, no row{with} has {}.", unmet.join(", and none has "))
                }
            },
        };
        let detail = [vec![detail], further].concat().join("\n");
        let no_operators = jsonb_list([], Type::Text).expect("an empty list is within every limit");
        vec![text("no_source"), no_operators, Value::Null, Value::Null, text(&detail)]
    }

    /// For a set whose query fails. With `findings`, it does so only on other rows than the one in question.
    pub fn failure(&self, set: Set, error: &Error, findings: Option<&Findings>) -> Vec<String> {
        let relaxed = self.operators(set);
        let names = relaxed.iter().map(|(_, operator)| operator.name.as_str()).collect::<Vec<_>>().join(" and ");
        let Some(findings) = findings else {
            return vec![format!("With {names} relaxed, the query fails: {}.", error.message)];
        };
        let first = format!("Relaxing {names} would give the row, but fails on others: {}.", error.message);
        let conditions = relaxed.into_iter().filter(|(_, operator)| operator.kind != OperatorKind::Limit);
        let clues =
            conditions.flat_map(|it| self.about_condition(it, &clues_of(it.0, self.relaxations, findings), findings));
        std::iter::once(first).chain(clues).collect()
    }

    /// For a search that has decided only the sets of fewer than `size` operators: says so in the last of its rows, and
    /// gives the same words for a notice. It is an error if it has found none, since `no_source` might not be true.
    pub fn cut_short(&self, size: usize, rows: &mut [Vec<Value>]) -> Result<String> {
        let message = format!("there are too many sets of {size} or more operators to try them all");
        let hint = "Ask about the row's keys and not its sums, or pin operators with WHY NOT EXCEPT (…).";
        let Some(Value::Text(detail)) = rows.last_mut().and_then(|row| row.last_mut()) else {
            let message = format!("no smaller set explains the row, and {message}");
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint(hint));
        };
        let caveat = format!("There may be further explanations: {message}. {hint}");
        *detail = format!("{detail}\n{caveat}").into();
        Ok(caveat)
    }

    fn about_limit(&self, operator: &Operator, rank: u64) -> String {
        match self.relaxations.wording.is_outermost(operator) {
            true => format!("{} cut the row off: without it, the row is number {rank}.", operator.name),
            false => format!("{} in a subquery cut off what the row comes from.", operator.name),
        }
    }

    fn about_condition(
        &self,
        (at, operator): (usize, &Operator),
        own: &[(&Clue, &Value)],
        findings: &Findings,
    ) -> Vec<String> {
        let ends = |wanted: fn(&About) -> bool| {
            let end = |fold| own.iter().find(|(clue, _)| clue.fold == fold && wanted(&clue.about));
            let ((clue, least), (_, greatest)) = (end(Fold::Min)?, end(Fold::Max)?);
            Some((&clue.about, Ends { least, greatest, ty: clue.ty }))
        };
        let name = &operator.name;
        let Some((_, Value::Int(count))) = own.iter().find(|(clue, _)| clue.about == About::Count) else {
            return vec![format!("{name} held back rows that this one depends on.")];
        };
        let noun = if operator.kind == OperatorKind::Having { "group" } else { "row" };
        let rows = match count {
            1 => format!("1 {noun}"),
            // A subtotal counts the same rows again.
            _ if findings.matches > 1 && self.wording.may_have_subtotals() => format!("{noun}s"),
            _ => format!("{count} {noun}s"),
        };
        let examples = match ends(|about| matches!(about, About::Key { .. })) {
            Some((About::Key { table, column }, keys)) => {
                format!(", such as {table} with {column} {}", keys.spelled("and"))
            }
            _ => String::new(),
        };
        let mut sentences = vec![match operator.kind {
            OperatorKind::Join => format!("{name} found no match for {rows}{examples}."),
            _ => format!("{name} held back {rows}{examples}."),
        }];
        if let (Some(subject), Some((About::Subject { low, high }, values))) =
            (&operator.subject, ends(|about| matches!(about, About::Subject { .. })))
        {
            let nearest = self.nearest(subject, &values, *count, low.as_ref(), high.as_ref());
            let nearest = nearest.filter(|_| !self.is_joined_to_itself(at)).unwrap_or_default();
            sentences.push(format!("  There {subject} is {}.{nearest}", values.spelled("to")));
        }
        sentences
    }

    /// Whether both sides of a join have the operator, as two uses of a `WITH` query do. The clues are only of one.
    fn is_joined_to_itself(&self, operator: usize) -> bool {
        let switch = Expr::Parameter(self.relaxations.switches().start + operator, Type::Bool);
        let is_in = |expr: &Expr| expr.contains(&|part| *part == switch);
        let has_it = |side: &algebra::Plan| side.contains(&|node| node.exprs().into_iter().any(is_in));
        self.plan
            .contains(&|node| matches!(node, algebra::Plan::Join { left, right, .. } if has_it(left) && has_it(right)))
    }

    /// The condition with the nearest constant that lets a held row through, if all lie on one side of it. Of a `count` of several,
    /// some may have NULL, which the ends do not show and no constant lets through.
    fn nearest(
        &self,
        subject: &str,
        held: &Ends,
        count: i64,
        low: Option<&Expr>,
        high: Option<&Expr>,
    ) -> Option<String> {
        let (low, high) = (low.and_then(|low| self.value_of(low)), high.and_then(|high| self.value_of(high)));
        let (sign, nearest, furthest) = if low.as_ref().is_some_and(|low| held.greatest.compare(low).is_le()) {
            (">=", held.greatest, held.least)
        } else if high.as_ref().is_some_and(|high| held.least.compare(high).is_ge()) {
            ("<=", held.least, held.greatest)
        } else {
            return None;
        };
        let (near, far) = (literal(nearest, held.ty), literal(furthest, held.ty));
        let through = if count == 1 { "them through" } else { "through those that are not NULL there" };
        Some(match (low == high, near == far) {
            (true, true) => format!(" {subject} = {near} would let {through}."),
            (true, false) => format!(" The nearest constant that lets some through is {near}."),
            (false, true) => format!(" {subject} {sign} {near} would let {through}."),
            (false, false) => {
                format!(" {subject} {sign} {near} would let the nearest through, and {sign} {far} the furthest.")
            }
        })
    }

    fn value_of(&self, bound: &Expr) -> Option<Value> {
        let mut bound = bound.clone();
        bound.replace(&mut |part| match part {
            Expr::Parameter(index, ty) => Some(Expr::Literal(self.values[*index].clone(), *ty)),
            _ => None,
        });
        match bound.simplify() {
            Ok(Expr::Literal(value, _)) if !value.is_null() => Some(value),
            _ => None,
        }
    }
}

pub(crate) fn jsonb_object<'a>(members: impl Iterator<Item = (&'a str, Value, Type)>) -> Result<Value> {
    let args = members.flat_map(|(key, value, ty)| [Expr::Literal(text(key), Type::Text), Expr::Literal(value, ty)]);
    match Vec::from_iter(args) {
        args if args.is_empty() => Value::parse("{}", Type::Jsonb),
        args => Expr::call(Function::JsonbBuildObject, args)?.evaluate_row(&|_| Value::Null),
    }
}

pub fn jsonb_list(members: impl IntoIterator<Item = Value>, ty: Type) -> Result<Value> {
    let array = Expr::Literal(Value::array(members, ty)?, ty.declared_array());
    Expr::call(Function::ToJsonb, vec![array])?.evaluate_row(&|_| Value::Null)
}

/// An operator's clues that have a value.
fn clues_of<'a>(operator: usize, of: &'a Relaxations, findings: &'a Findings) -> Vec<(&'a Clue, &'a Value)> {
    of.clues.iter().zip(&findings.clues).filter(|(clue, value)| clue.operator == operator && !value.is_null()).collect()
}

impl Ends<'_> {
    fn spelled(&self, between: &str) -> String {
        let (least, greatest) = (literal(self.least, self.ty), literal(self.greatest, self.ty));
        if least == greatest { least } else { format!("{least} {between} {greatest}") }
    }
}

fn literal(value: &Value, ty: Type) -> String {
    let shown = value.to_text(ty).unwrap_or_default();
    if ty.is_number() { shown } else { string_literal(&shown) }
}

pub(crate) fn text(text: &str) -> Value {
    Value::Text(text.into())
}
