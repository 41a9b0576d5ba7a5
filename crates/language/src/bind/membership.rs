//! Comparisons of rows, and of a value with a list: `IN`, `ANY` and `ALL`.

use exact::{Code, Column, Dates, Error, Expr, Function, Result, Type, Value};
use sqlparser::ast::{self, ArrayElemTypeDef, BinaryOperator, DataType};

use super::character::TextType;
use super::expr::{comparison, not_if};
use super::naming::unparenthesized;
use super::types::declared;
use super::typing::{Operand, Untyped, common_type};
use super::{Argument, Binder};
use crate::build::expr::{boolean_call, not};

impl Binder<'_> {
    /// The members of `(a, b)`. Anything else is a row of one.
    pub(super) fn row(&mut self, expr: &ast::Expr) -> Result<Vec<Operand>> {
        match unparenthesized(expr) {
            ast::Expr::Tuple(members) => members.iter().map(|member| self.operand(member)).collect(),
            _ => Ok(vec![self.operand(expr)?]),
        }
    }

    pub(super) fn typed_row(&mut self, expr: &ast::Expr) -> Result<Vec<Expr>> {
        self.row(expr)?.into_iter().map(|member| self.typing.as_text_for_now(member)).collect()
    }

    pub(super) fn compare(&mut self, left: &ast::Expr, comparison: Function, right: &ast::Expr) -> Result<Expr> {
        let (of_left, of_right) = (self.row(left)?, self.row(right)?);
        self.compare_rows(self.with_text_types(of_left, left), comparison, self.with_text_types(of_right, right))
    }

    pub(super) fn compare_rows(
        &mut self,
        left: Vec<(Operand, TextType)>,
        comparison: Function,
        right: Vec<(Operand, TextType)>,
    ) -> Result<Expr> {
        if left.len() != right.len() {
            return Err(Error::new(Code::SYNTAX, "unequal number of entries in row expressions"));
        }
        let pairs = left.into_iter().zip(right).map(|sides| {
            let sides = self.comparable(sides.into())?;
            self.typing.apply(comparison.clone(), sides)
        });
        let pairs = pairs.collect::<Result<Vec<_>>>()?;
        let strictly = match comparison {
            Function::Equal | Function::Same => return Ok(Expr::all(pairs)),
            Function::NotEqual => return Ok(Expr::any(pairs)),
            Function::Less | Function::LessOrEqual => Function::Less,
            _ => Function::Greater,
        };
        // The first pair that is unequal or NULL decides.
        let mut branches = Vec::new();
        let (last, leading) = pairs.split_last().expect("a row has a member");
        for pair in leading {
            let args = self.builder.copy_expr(pair)?.args().to_vec();
            let equal = boolean_call(Function::Same, vec![boolean_call(Function::Equal, args.clone()), true.into()]);
            branches.extend([not(equal), boolean_call(strictly.clone(), args)]);
        }
        if branches.is_empty() {
            return Ok(last.clone());
        }
        branches.push(last.clone());
        let compared = boolean_call(Function::Case, branches);
        if let Some(costs) = self.costs() {
            costs.note_rows(&compared, &pairs);
        }
        Ok(compared)
    }

    pub(super) fn in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        let mut row = self.row(value)?;
        if row.len() == 1 {
            return self.in_values((row.remove(0), value), list);
        }
        let mut matches = Vec::new();
        for member in list {
            let copy = row.iter().map(|operand| self.copy_operand(operand)).collect::<Result<_>>()?;
            let other = self.row(member)?;
            let (copy, other) = (self.with_text_types(copy, value), self.with_text_types(other, member));
            matches.push(self.compare_rows(copy, Function::Equal, other)?);
        }
        Ok(Expr::any(matches))
    }

    /// `value IN (…)` of single values. PostgreSQL makes an array of the members that read no column, if there are
    /// several and they have a type in common with the value. It compares every other member by itself, so a quoted
    /// literal never takes its type from a member that reads a column.
    fn in_values(&mut self, (value, written): (Operand, &ast::Expr), list: &[ast::Expr]) -> Result<Expr> {
        let members = list.iter().map(|member| self.operand(member)).collect::<Result<Vec<_>>>()?;
        let is_fixed = |member: &Operand| !matches!(member, Operand::Typed(member) if self.reads_this_level(member));
        let fixed: Vec<bool> = members.iter().map(is_fixed).collect();
        let types = members.iter().zip(&fixed).filter(|(_, fixed)| **fixed).filter_map(|(member, _)| member.ty());
        let common = common_type(value.ty().into_iter().chain(types), "IN");
        let of_value = self.text_type(written);
        let mut members: Vec<_> = members.into_iter().zip(list.iter().map(|member| self.text_type(member))).collect();
        let mut matches = Vec::new();
        if fixed.iter().filter(|fixed| **fixed).count() > 1
            && let Ok(ty) = common
        {
            let mut fixed = fixed.into_iter();
            let listed: Vec<_> = members.extract_if(.., |_| fixed.next() == Some(true)).collect();
            let text_types: Vec<_> = std::iter::once(of_value).chain(listed.iter().map(|(_, ty)| *ty)).collect();
            let are_characters = TextType::common(&text_types).may_be_character();
            let mut array = Vec::new();
            for (member, of_member) in listed {
                let member = if are_characters { self.among_characters(member, of_member)? } else { member };
                let member = self.typing.typed(member, ty)?;
                // Numerics are compared as they are, and keep their own scales.
                array.push(if ty.is_float() { member.cast(ty)? } else { member }.into());
            }
            let value = self.copy_operand(&value)?;
            let value = if are_characters { self.among_characters(value, of_value)? } else { value };
            let value = self.typing.typed(value, ty)?;
            match self.any_member(value.into(), Function::Equal, array)? {
                Expr::Call { function: Function::Or, args, .. } => matches = args,
                single => matches.push(single),
            }
        }
        for member in members {
            let copy = self.copy_operand(&value)?;
            let operands = self.comparable([(copy, of_value), member])?;
            matches.push(self.typing.apply(Function::Equal, operands)?);
        }
        Ok(Expr::any(matches))
    }

    /// Whether an expression reads a column of the innermost query's own rows, be it in an aggregate or a subquery.
    fn reads_this_level(&self, expr: &Expr) -> bool {
        let level = self.scopes.levels.last().expect("every expression is bound in a level");
        let fold_of = |column: Column| level.aggregates.folds.iter().find(|(own, _)| *own == column);
        self.subqueries.columns_read(expr).into_iter().any(|column| match fold_of(column) {
            Some((_, fold)) => self.reads_this_level(&fold.argument),
            None => level.scope.name_of(column).is_some(),
        })
    }

    /// `value op ANY (…)`. `ALL` holds unless the opposite comparison holds for any.
    pub(super) fn quantified(
        &mut self,
        value: &ast::Expr,
        op: &BinaryOperator,
        set: &ast::Expr,
        all: bool,
    ) -> Result<Expr> {
        let comparison = comparison(op).ok_or_else(|| Error::unsupported(format_args!("{op} with ANY or ALL")))?;
        let comparison = if all { opposite(comparison) } else { comparison };
        let any = match unparenthesized(set) {
            ast::Expr::Subquery(query) => self.any_row(value, comparison, query, if all { "ALL" } else { "ANY" })?,
            array => {
                let written = value;
                let mut value = self.operand(written)?;
                let mut members = self.array(array, value.ty().unwrap_or(Type::Text))?;
                let of_value = self.text_type(written);
                let has_character = matches!(array, ast::Expr::Array(array)
                    if array.elem.iter().any(|member| self.text_type(member).may_be_character()));
                if let Some(members) = members.as_mut().filter(|_| has_character || of_value.may_be_character()) {
                    if of_value != TextType::Text {
                        value = self.among_characters(value, of_value)?;
                    }
                    let unpadded = members.drain(..).map(|member| self.among_characters(member, TextType::Untyped));
                    *members = unpadded.collect::<Result<_>>()?;
                }
                // The members of `ARRAY[…]` settle their type among themselves, unless a cast gives it.
                if let (ast::Expr::Array(_), Some(members)) = (array, &mut members) {
                    let ty = common_type(members.iter().filter_map(Operand::ty), "ARRAY")?;
                    let typed = members.drain(..).map(|member| self.typing.typed(member, ty).map(Operand::Typed));
                    *members = typed.collect::<Result<_>>()?;
                }
                match members {
                    Some(members) => {
                        let value = self.as_subject_of_array(value, &comparison, &members);
                        self.any_member(value, comparison, members)?
                    }
                    None => Expr::null(Type::Bool),
                }
            }
        };
        Ok(not_if(all, any))
    }

    /// The members of `ARRAY[…]` or `'{…}'`, perhaps under a cast. None for a NULL array. `wanted` is the type that a
    /// client is told to give them.
    fn array(&mut self, array: &ast::Expr, wanted: Type) -> Result<Option<Vec<Operand>>> {
        match unparenthesized(array) {
            ast::Expr::Array(array) => array.elem.iter().map(|member| self.operand(member).map(Some)).collect(),
            ast::Expr::Cast {
                expr, data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(member, _)), ..
            } if !matches!(unparenthesized(expr), ast::Expr::Cast { data_type, .. } if !matches!(data_type, DataType::Array(_))) =>
            {
                let ty = declared(member)?;
                let Some(members) = self.array(expr, ty.0)? else { return Ok(None) };
                members
                    .into_iter()
                    .map(|member| self.typing.cast(member, ty).map(|member| Some(member.into())))
                    .collect()
            }
            other => match self.operand(other)? {
                Operand::Untyped(Untyped { text, position, argument, dates }) => {
                    // The client has given the members their type, or else the array's first use does.
                    let ty = argument.and_then(|at| match self.typing.arguments[at] {
                        Argument::Array(_, ty) => Some(ty),
                        _ => {
                            let first = *self.typing.settled_arrays.entry(at).or_insert(wanted);
                            // Two uses that are written alike must be bound alike, as a key and its output column are.
                            Some(first).filter(|first| first.oid_and_size() != wanted.oid_and_size())
                        }
                    });
                    let Some(text) = text else {
                        argument.into_iter().for_each(|at| self.typing.note_array(at, ty.unwrap_or(wanted)));
                        return Ok(None);
                    };
                    let typed = |member| match ty {
                        Some(ty) => self.typing.typed(member, ty).map(|it| Some(it.into())),
                        None => Ok(Some(member)),
                    };
                    members_of(&text, position, dates)?.into_iter().map(typed).collect()
                }
                Operand::Typed(_) => {
                    Err(Error::new(Code::new(b"42809"), "op ANY/ALL (array) requires array on right side"))
                }
            },
        }
    }

    fn any_member(&mut self, value: Operand, comparison: Function, members: Vec<Operand>) -> Result<Expr> {
        let known = std::iter::once(&value).chain(&members).filter_map(Operand::ty);
        // Where the types do not agree, the comparison with the odd one says so.
        let common = common_type(known, "IN").ok();
        let suggested = common.or(value.ty()).unwrap_or(Type::Text);
        let mut value = self.typing.typed(value, suggested)?;
        let (mut constants, mut others) = (Vec::with_capacity(members.len()), Vec::new());
        let is_a_list = members.len() > 1;
        let listable = comparison == Function::Equal && common.is_some() && is_a_list && !suggested.is_float();
        for member in members {
            let member = self.typing.typed(member, suggested)?;
            let fixed = listable && !member.contains(&|part| matches!(part, Expr::Column(_) | Expr::Parameter(..)));
            match if fixed && !matches!(member, Expr::Literal(..)) { self.typing.simplified(member)? } else { member } {
                Expr::Literal(constant, ty) if listable && constant != Value::Null => {
                    constants.push(listed(constant, ty, suggested, self.typing.dates)?);
                }
                other => others.push(other),
            }
        }
        // PostgreSQL computes the whole list for a row, so a member that may fail has to come first.
        let fails = |member: &&Expr| match member.columns().is_empty() {
            true => listable && self.typing.estimated((*member).clone()).is_err(),
            false => is_a_list && self.subqueries.may_fail(member),
        };
        let failing: Vec<_> = others.iter().filter(fails).cloned().collect();
        // Two NULLs are a list to PostgreSQL as well, so it computes the value.
        if listable && constants.is_empty() && others.iter().filter(|it| it.literal().is_some()).count() > 1 {
            constants.push(Value::Null);
        }
        let mut matches = Vec::new();
        for other in others {
            matches.push(self.typing.dates.call(comparison.clone(), vec![self.builder.copy_expr(&value)?, other])?);
        }
        let listed = constants.len();
        if !constants.is_empty() {
            let ty = if suggested.is_numeric() { value.ty().as_numeric() } else { suggested };
            value = self.typing.dates.cast(value, ty)?;
            matches.insert(0, boolean_call(Function::In(constants.into()), vec![value]));
        }
        if let Some(costs) = self.costs() {
            costs.note_array(&Expr::any(matches.clone()), &matches[listed.min(1)..], listed);
        }
        // No member differs from itself, so this is false unless it fails.
        let has_subquery = matches.iter().any(|it| self.subqueries.has_subquery(it));
        for member in failing.into_iter().rev() {
            let differs = Expr::call(Function::NotEqual, vec![self.builder.copy_expr(&member)?, member])?;
            if has_subquery {
                // It may turn out a constant, which PostgreSQL does not know, and an `OR` with a true one is folded away.
                matches = vec![boolean_call(Function::Case, vec![differs, true.into(), Expr::any(matches)])];
            } else {
                matches.insert(0, boolean_call(Function::Same, vec![differs, true.into()]));
            }
        }
        Ok(Expr::any(matches))
    }
}

/// A constant as a member of a list of `ty`. A number keeps its scale.
fn listed(constant: Value, from: Type, ty: Type, dates: Dates) -> Result<Value> {
    if from == ty || (from.is_integer() && ty.is_integer()) || from.is_numeric() {
        return Ok(constant);
    }
    dates.convert(&constant, from, if ty.is_numeric() { from.as_numeric() } else { ty })
}

fn opposite(comparison: Function) -> Function {
    match comparison {
        Function::Equal => Function::NotEqual,
        Function::NotEqual => Function::Equal,
        Function::Less => Function::GreaterOrEqual,
        Function::LessOrEqual => Function::Greater,
        Function::Greater => Function::LessOrEqual,
        _ => Function::Less,
    }
}

/// Those of an array in its text form, which stands at this position.
pub(super) fn members_of(text: &str, position: u32, dates: Option<Dates>) -> Result<Vec<Operand>> {
    let malformed = || Error::new(Code::BAD_TEXT, format!("malformed array literal: \"{text}\"")).at(position);
    let members = array_members(text).ok_or_else(malformed)?.into_iter();
    Ok(members.map(|text| Operand::Untyped(Untyped { text, argument: None, position, dates })).collect())
}

/// A value's text as it stands in that of an array.
pub fn array_member(text: Option<String>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    let is_special = |c: char| c.is_ascii_whitespace() || "{},\"\\\x0b".contains(c);
    match text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) {
        true => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
        false => text,
    }
}

/// The members of an array of one dimension in PostgreSQL's text form.
pub fn array_members(text: &str) -> Option<Vec<Option<String>>> {
    let is_space = |c: char| c.is_ascii() && c.is_whitespace();
    let inside = text.trim_matches(is_space).strip_prefix('{')?.strip_suffix('}')?.trim_start_matches(is_space);
    let mut members = Vec::new();
    let mut chars = inside.chars().peekable();
    while chars.peek().is_some() {
        while chars.next_if(|c| is_space(*c)).is_some() {}
        let quoted = chars.next_if_eq(&'"').is_some();
        // What a backslash protects is neither white space nor a part of NULL.
        let (mut member, mut protected_bytes) = (String::new(), 0);
        while let Some(c) = chars.next_if(|c| if quoted { *c != '"' } else { !matches!(c, ',' | '"' | '{' | '}') }) {
            member.push(if c == '\\' { chars.next()? } else { c });
            protected_bytes = if c == '\\' { member.len() } else { protected_bytes };
        }
        if quoted {
            chars.next()?;
            while chars.next_if(|c| is_space(*c)).is_some() {}
            members.push(Some(member));
        } else {
            member.truncate(member.trim_end_matches(is_space).len().max(protected_bytes));
            let member = Some(member).filter(|member| !member.is_empty())?;
            members.push((protected_bytes > 0 || !member.eq_ignore_ascii_case("null")).then_some(member));
        }
        if chars.next().is_some_and(|c| c != ',' || chars.peek().is_none()) {
            return None;
        }
    }
    Some(members)
}
