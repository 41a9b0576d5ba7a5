//! Comparisons of rows, and of a value with a list: `IN`, `ANY` and `ALL`.

use exact::{Code, Column, Dates, Error, Expr, Function, Result, Type, Value};
use itertools::Itertools;
use sqlparser::ast::{self, ArrayElemTypeDef, BinaryOperator, DataType};

use super::Binder;
use super::character::{TextType, beside, comparable};
use super::expr::{comparison, not_if};
use super::naming::unparenthesized;
use super::nested::{array_of, check_comparable};
use super::types::declared;
use super::typing::{Operand, Untyped, common_type};
use crate::build::expr::{boolean_call, not};

/// What a value is compared with by `ANY`.
enum Listed {
    Members(Vec<Operand>),
    Null,
    /// An array whose members are known only row by row.
    Computed(Expr),
}

/// Whether it is `ARRAY[…]` with some member, or a quoted literal, under any casts to arrays.
fn is_written_out(array: &ast::Expr) -> bool {
    match unparenthesized(array) {
        ast::Expr::Array(array) => !array.elem.is_empty(),
        ast::Expr::Value(literal) => literal.value.clone().into_string().is_some(),
        ast::Expr::Cast { expr, data_type: DataType::Array(_), .. } => is_written_out(expr),
        _ => false,
    }
}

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
            let sides = comparable(sides.into())?;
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
        let mut members: Vec<_> =
            members.into_iter().zip(list).map(|(member, written)| self.with_text_type(member, written)).collect();
        let mut matches = Vec::new();
        if fixed.iter().filter(|fixed| **fixed).count() > 1
            && let Ok(ty) = common
        {
            let mut fixed = fixed.into_iter();
            let listed: Vec<_> = members.extract_if(.., |_| fixed.next() == Some(true)).collect();
            let mut array = Vec::new();
            for (member, _) in listed {
                let member = self.typing.typed(member, ty)?;
                // Numerics are compared as they are, and keep their own scales.
                array.push(if ty.is_float() || ty.is_string() { member.cast(ty.undeclared())? } else { member }.into());
            }
            let value = self.copy_operand(&value)?;
            let value = self.typing.typed(value, ty)?;
            match self.any_member(value.into(), Function::Equal, array)? {
                Expr::Call { function: Function::Or, args, .. } => matches = args,
                single => matches.push(single),
            }
        }
        for member in members {
            let copy = self.copy_operand(&value)?;
            let operands = comparable([(copy, of_value), member])?;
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
        use BinaryOperator::{PGILikeMatch, PGLikeMatch, PGNotILikeMatch, PGNotLikeMatch};
        if let PGLikeMatch | PGNotLikeMatch | PGILikeMatch | PGNotILikeMatch = op {
            let test = if matches!(op, PGLikeMatch | PGNotLikeMatch) { Function::Like } else { Function::ILike };
            return self.like_many(test, matches!(op, PGNotLikeMatch | PGNotILikeMatch), value, set, all);
        }
        let comparison = comparison(op).ok_or_else(|| Error::unsupported(format_args!("{op} with ANY or ALL")))?;
        let comparison = if all { opposite(comparison) } else { comparison };
        let any = match unparenthesized(set) {
            ast::Expr::Subquery(query) => self.any_row(value, comparison, query, if all { "ALL" } else { "ANY" })?,
            // The same test, as a join and without a limit on the array's size.
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::Subquery(query), .. })
                if name.to_string() == "array" =>
            {
                self.any_row(value, comparison, query, if all { "ALL" } else { "ANY" })?
            }
            array => {
                let written = value;
                let mut value = self.operand(written)?;
                let mut members = match self.array(array, value.ty().unwrap_or(Type::Text))? {
                    Listed::Members(members) => Some(members),
                    Listed::Null => None,
                    Listed::Computed(members) => {
                        let is_trimmed = value.ty().is_some_and(Type::is_character)
                            && self.text_type_within(members.ty(), array) == TextType::Varchar;
                        let array = if is_trimmed { members.cast(array_of(Type::BPCHAR)?)? } else { members };
                        let member = array.ty().innermost().undeclared();
                        let value = beside(self.with_text_type(value, written), &Expr::null(member).into())?;
                        let value = self.typing.typed(value, member)?;
                        let any = Function::Quantified { test: Box::new(comparison), is_for_all: false };
                        return Ok(not_if(all, self.typing.dates.call(any, vec![value, array])?));
                    }
                };
                // The members of `ARRAY[…]` settle their type among themselves, unless a cast gives it.
                if let (ast::Expr::Array(_), Some(members)) = (array, &mut members) {
                    let ty = common_type(members.iter().filter_map(Operand::ty), "ARRAY")?;
                    let typed = members.drain(..).map(|member| match self.typing.typed(member, ty)? {
                        member if ty.is_string() => member.cast(ty.undeclared()).map(Operand::Typed),
                        member => Ok(member.into()),
                    });
                    *members = typed.collect::<Result<_>>()?;
                }
                if let Some(members) = members.as_mut().filter(|members| !members.is_empty()) {
                    let of_members = self.text_type_of_members(array);
                    let trimmed = members.drain(..).map(|member| beside((member, of_members), &value));
                    *members = trimmed.collect::<Result<_>>()?;
                    value = beside(self.with_text_type(value, written), &members[0])?;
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

    /// `text [NOT] LIKE ANY (patterns)`, or `ALL`.
    pub(super) fn like_many(
        &mut self,
        test: Function,
        negated: bool,
        text: &ast::Expr,
        patterns: &ast::Expr,
        all: bool,
    ) -> Result<Expr> {
        if matches!(unparenthesized(patterns), ast::Expr::Subquery(_)) {
            return Err(Error::unsupported("LIKE with ANY or ALL of a subquery").with_hint("Write ARRAY(SELECT …)."));
        }
        let (text, patterns) = (self.padded(text)?, self.operand(patterns)?);
        let args = vec![self.typing.typed(text, Type::Text)?, self.typing.typed(patterns, array_of(Type::Text)?)?];
        Ok(not_if(
            negated,
            Expr::call(Function::Quantified { test: Box::new(test), is_for_all: all != negated }, args)?,
        ))
    }

    /// What stands after `ANY`. `wanted` is the type that a client is told to give its members.
    fn array(&mut self, array: &ast::Expr, wanted: Type) -> Result<Listed> {
        let members = match unparenthesized(array) {
            ast::Expr::Array(array) if !array.elem.is_empty() => {
                let members = array.elem.iter().map(|member| self.operand(member)).collect::<Result<Vec<_>>>()?;
                members.iter().filter_map(Operand::ty).try_for_each(|ty| array_of(ty).map(drop))?;
                members
            }
            ast::Expr::Cast {
                expr, data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(member, _)), ..
            } if is_written_out(expr) => {
                let ty = declared(member)?;
                let Listed::Members(members) = self.array(expr, ty.0)? else { return Ok(Listed::Null) };
                members.into_iter().map(|member| self.typing.cast(member, ty).map(Operand::Typed)).try_collect()?
            }
            other => match self.operand(other)? {
                Operand::Untyped(Untyped { text: Some(text), argument: None, position, dates }) => {
                    let members = exact::array_members(&text).map_err(|error| error.at(position))?.into_iter();
                    members.map(|text| Operand::Untyped(Untyped { text, argument: None, position, dates })).collect()
                }
                operand => {
                    let array = self.typing.typed(operand, array_of(wanted)?)?;
                    let no_array =
                        || Error::new(Code::new(b"42809"), "op ANY/ALL (array) requires array on right side");
                    let ty = array.ty().member().ok_or_else(no_array)?;
                    // A constant's members are a list, by which shards and files are ruled out.
                    let array =
                        self.typing.simplified(array.clone()).ok().filter(|it| it.literal().is_some()).unwrap_or(array);
                    let literal = |value| match value {
                        Value::Numeric(number) if ty == Type::Numeric => Expr::from(number),
                        _ => Expr::Literal(value, ty),
                    };
                    match array {
                        Expr::Literal(Value::Null, _) => return Ok(Listed::Null),
                        Expr::Literal(array, _) => {
                            array.members(ty).into_iter().map(literal).map(Operand::Typed).collect()
                        }
                        computed => return Ok(Listed::Computed(computed)),
                    }
                }
            },
        };
        Ok(Listed::Members(members))
    }

    fn any_member(&mut self, value: Operand, comparison: Function, members: Vec<Operand>) -> Result<Expr> {
        let known = std::iter::once(&value).chain(&members).filter_map(Operand::ty);
        // Where the types do not agree, the comparison with the odd one says so.
        let common = common_type(known, "IN").ok();
        if common.is_some_and(Type::is_character) {
            let all = std::iter::once(value).chain(members);
            let as_text = all.map(|it| self.typing.typed(it, Type::BPCHAR)?.cast(Type::Text).map(Operand::Typed));
            let mut all = as_text.collect::<Result<Vec<_>>>()?;
            return self.any_member(all.remove(0), comparison, all);
        }
        let suggested = common.or(value.ty()).unwrap_or(Type::Text);
        let mut value = self.typing.typed(value, suggested)?;
        check_comparable(value.ty())?;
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
