//! The functions that return the parts of an array or of JSON as rows.
//!
//! Each is a series of the parts' places, and columns that are computed from the place. So no operator is made for them:
//!
//! ```text
//! FROM t, unnest(tags) AS tag      FROM t, generate_series(1, cardinality(tags)) AS place      with tags[place] AS tag
//! ```

use algebra::Plan;
use exact::{Code, Column, Error, Expr, Function, Result, Series, Type, Value};
use sqlparser::ast::{self, FunctionArg};

use super::Binder;
use super::aggregate::no_such_function;
use super::call::{plain_arguments, positional};
use super::declared::Declared;
use super::nested::{json_family, text};
use super::scope::{Clause, Columns, Scope};
use super::series::set_outside_from;
use super::types::declared;

/// The rows of one call.
struct Set {
    count: Expr,
    /// Each column reads the place. One without a name is called as its table is.
    columns: Vec<(Option<String>, Expr)>,
}

pub(super) fn returns_parts(name: &str) -> bool {
    const OF_JSON: &str = "array_elements array_elements_text each each_text object_keys to_record to_recordset";
    matches!(name, "unnest" | "generate_subscripts" | "string_to_table" | "regexp_split_to_table")
        || json_family(name).is_some_and(|(_, rest)| OF_JSON.split(' ').any(|known| known == rest))
}

/// Whether its rows are records, however few columns they are declared with.
pub(super) fn returns_records(name: &str) -> bool {
    json_family(name).is_some_and(|(_, rest)| rest.starts_with("to_record"))
}

fn places(count: Expr) -> Series {
    Series::new(Expr::integer(1), count, Expr::integer(1))
}

/// What `->>` would give for it.
fn as_text(json: Expr) -> Result<Expr> {
    Expr::call(Function::PathText, vec![json, Expr::quoted("{}", Type::Text.declared_array())?])
}

impl Binder<'_> {
    /// Its arguments may read the items to its left, with or without `LATERAL`.
    pub(super) fn parts_in_from(
        &mut self,
        name: &str,
        arguments: &[FunctionArg],
        with_ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Plan, Columns)> {
        let (arguments, place) = (positional(name, arguments)?, self.builder.column(Type::Int4));
        let bind = |binder: &mut Self| binder.parts(name, &arguments, place, alias);
        let Set { mut count, columns } = self.within(Scope::default(), Clause::Row("functions in FROM"), bind)?;
        let (names, mut values): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        let own = alias.filter(|_| names.len() == 1).map_or(name, |alias| &alias.name.value);
        let mut names = Vec::from_iter(names.into_iter().map(|name| name.unwrap_or_else(|| own.to_owned())));
        if with_ordinality {
            names.push("ordinality".to_owned());
            values.push(Expr::from(place).cast(Type::Int8)?);
        }
        let exprs = values.iter_mut().chain([&mut count]);
        let mut plan = self.subqueries.attach(&mut self.builder, Plan::unit(), exprs)?.series(place, places(count));
        let columns = self.builder.materialize(&mut plan, values);
        if name == "unnest" {
            for (column, array) in columns.iter().zip(&arguments) {
                self.declarations.set_text_type(*column, self.text_type_of_members(array));
            }
        }
        if returns_records(name) {
            for (column, written) in columns.iter().zip(alias.iter().flat_map(|alias| &alias.columns)) {
                let limited = written.data_type.as_ref().and_then(|ty| Declared::if_limited(declared(ty).ok()?));
                self.declarations.set(*column, limited);
            }
            // PostgreSQL converts every field of every record, whichever the query reads.
            let mark = self.builder.compute(&mut plan, true.into());
            self.builder.note_whole(&plan, mark, columns.clone());
            self.builder.whole.at_once.insert(mark);
        }
        Ok((plan.keep(columns.clone()), names.into_iter().zip(columns.into_iter().map(Expr::from)).collect()))
    }

    /// Several in one select list go side by side, until the longest ends.
    pub(super) fn parts_in_select_list(&mut self, name: &str, call: &ast::Function) -> Result<Expr> {
        if self.scopes.current().clause != Clause::Result {
            return Err(set_outside_from("this place"));
        }
        let known = self.scopes.current().series.as_ref().map(|(place, _)| *place);
        let place = known.unwrap_or_else(|| self.builder.column(Type::Int4));
        let arguments = plain_arguments(name, call)?;
        let Set { count, mut columns } = self.parts(name, &arguments, place, None)?;
        let level = self.scopes.current();
        match &mut level.series {
            _ if columns.len() > 1 => return Err(set_outside_from("a select list, with several columns,")),
            None => (level.series, level.series_is_of_parts) = (Some((place, places(count))), true),
            Some((column, series))
                if level.series_is_of_parts && *column == place && !count.columns().contains(&place) =>
            {
                if series.stop != count && !series.stop.args().contains(&count) {
                    let counts = match &series.stop {
                        Expr::Call { function: Function::Greatest, args, .. } => args.clone(),
                        one => vec![one.clone()],
                    };
                    series.stop = Expr::call(Function::Greatest, counts.into_iter().chain([count]).collect())?;
                }
            }
            Some(_) => return Err(set_outside_from("a select list that has a series, or inside another such call")),
        }
        Ok(columns.remove(0).1)
    }

    fn parts(
        &mut self,
        name: &str,
        written: &[&ast::Expr],
        place: Column,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Set> {
        let call = |function, value: &Expr| Expr::call(function, vec![value.clone()]);
        let at = |function, value: &Expr| Expr::call(function, vec![value.clone(), place.into()]);
        let arrays = match (json_family(name), name, written) {
            (Some((ty, rest)), _, [json]) => {
                let json = self.argument_of_type(name, json, ty)?;
                self.builder.count_copy_of(&json)?;
                let (elements, pairs) = (call(Function::JsonElements, &json)?, call(Function::JsonPairs, &json)?);
                let (key, value) = (at(Function::JsonKeyAt, &json)?, at(Function::JsonValueAt, &json)?);
                let value = (Some("value".into()), if rest.ends_with("_text") { as_text(value)? } else { value });
                let (count, columns) = match rest {
                    "array_elements" | "array_elements_text" => (elements, vec![value]),
                    "each" | "each_text" => (pairs, vec![(Some("key".into()), key), value]),
                    "object_keys" => (pairs, vec![(None, key)]),
                    "to_record" => (Expr::integer(1), self.record(json, alias)?),
                    _ => (elements, self.record(value.1, alias)?),
                };
                return Ok(Set { count, columns });
            }
            (_, "generate_subscripts", [_, _]) => {
                let count = self.call(Function::ArrayLength, written.iter().copied())?;
                // Beside a longer set it is NULL, as the others are.
                let is_within = Expr::call(Function::LessOrEqual, vec![place.into(), self.builder.copy_expr(&count)?])?;
                let value = Expr::call(Function::Case, vec![is_within, place.into(), Expr::null(place.ty)])?;
                return Ok(Set { count, columns: vec![(None, value)] });
            }
            (_, "string_to_table", _) => vec![self.call(Function::StringToArray, written.iter().copied())?],
            (_, "regexp_split_to_table", _) => vec![self.call(Function::RegexSplit, written.iter().copied())?],
            (_, "unnest", [_, ..]) => written.iter().map(|array| self.expr(array)).collect::<Result<_>>()?,
            _ => return Err(no_such_function(name, "…")),
        };
        let (mut counts, mut columns) = (Vec::new(), Vec::new());
        for array in &arrays {
            self.builder.count_copy_of(array)?;
            counts.push(call(Function::Cardinality, array).map_err(|_| no_such_function(name, array.ty().name()))?);
            columns.push((None, at(Function::Element, array)?));
        }
        let count = if counts.len() == 1 { counts.remove(0) } else { Expr::call(Function::Greatest, counts)? };
        Ok(Set { count, columns })
    }

    /// The columns that the alias declares, each from the object's field of its name.
    fn record(&mut self, object: Expr, alias: Option<&ast::TableAlias>) -> Result<Vec<(Option<String>, Expr)>> {
        let undeclared =
            || Error::new(Code::SYNTAX, "a column definition list is required for functions returning \"record\"");
        let pairs = Expr::call(Function::JsonPairs, vec![object.clone()])?;
        let is_object = Expr::call(Function::GreaterOrEqual, vec![pairs, Expr::Literal(Value::Int(0), Type::Int4)])?;
        let mut columns = Vec::new();
        for column in alias.map(|alias| &alias.columns).filter(|it| !it.is_empty()).ok_or_else(undeclared)? {
            let (ty, max_chars) = declared(column.data_type.as_ref().ok_or_else(undeclared)?)?;
            let field = Expr::call(Function::Field, vec![self.builder.copy_expr(&object)?, text(&column.name.value)])?;
            let value = self.typing.dates.call(Function::FromJson(ty), vec![field])?;
            let limited = |value, chars| Expr::call(Function::Varchar { chars, cut: false }, vec![value]);
            let value = max_chars.into_iter().try_fold(value, limited)?;
            let branches = vec![self.builder.copy_expr(&is_object)?, value, Expr::null(ty)];
            columns
                .push((Some(column.name.value.clone()), Expr::Call { function: Function::Case, args: branches, ty }));
        }
        Ok(columns)
    }
}
