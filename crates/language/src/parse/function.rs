//! `CREATE FUNCTION`, and where a text calls functions.

use std::convert::Infallible;
use std::ops::ControlFlow;

use exact::{Code, Error, Result, Type};
use itertools::Itertools;
use sqlparser::ast::{self, ArrayElemTypeDef, FunctionArg, FunctionArguments, TableFactor, Visit, Visitor};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::tokens::tokenize;
use super::{Reader, with_reader};
use crate::bind::aggregate::is_aggregate;
use crate::bind::inline::definition_in;
use crate::bind::naming::unparenthesized;
use crate::bind::types::is_varchar;
use crate::function::{identity, with_named_placeholders};
use crate::syntax::start;
use crate::{
    CallSite, Command, CreateFunction, FunctionCall, FunctionParameter, Mention, Name, Returns, Role, Signature,
    Statement, is_built_in,
};

const BAD_DEFINITION: Code = Code::new(b"42P13");
/// As in PostgreSQL.
const PARAMETERS_MAX: usize = 100;

impl Reader<'_> {
    pub(super) fn create_function(&mut self, or_replace: bool) -> Result<CreateFunction> {
        let name = self.new_whole_name(Role::Created)?;
        let mut signature = self.signature()?;
        let (mut body, mut has_language) = (None, false);
        while !self.at_end() {
            let position = self.position();
            if self.word("language") {
                let language = if let Token::Word(_) = self.peek() { self.name()?.text } else { self.string()? };
                if !language.eq_ignore_ascii_case("sql") {
                    let refusal = Error::unsupported(format_args!("a function in {language}"));
                    return Err(refusal.with_hint("Write it as one query, with LANGUAGE sql.").at(position));
                }
                has_language = true;
            } else if body.is_none() && self.word("as") {
                (signature.body, signature.is_quoted) = (self.string()?, true);
                body = Some(signature.body.clone());
            } else if body.is_none() && (self.at_word("return") || self.words(&["begin", "atomic"])) {
                body = Some(self.standard_body(position)?);
                signature.body = self.text_since(position).to_owned();
            } else {
                self.function_option(&mut signature)?;
            }
        }
        let body = body.ok_or_else(|| Error::new(BAD_DEFINITION, "no function body specified"))?;
        if signature.is_quoted && !has_language {
            return Err(Error::new(BAD_DEFINITION, "no language specified"));
        }
        let body = as_expression(&body, &signature.returns).map_err(|error| Error { position: None, ..error })?;
        let query_text = format!("SELECT {}", signature.definition(&name.text, &body));
        Ok(CreateFunction { name, or_replace, signature, query_text })
    }

    /// `RETURN value`, or what follows `BEGIN ATOMIC`, as a query. It is only passed over, since its names are no business of this statement.
    fn standard_body(&mut self, position: u32) -> Result<String> {
        let is_atomic = self.position() != position;
        let head = if self.word("return") { "SELECT " } else { "" };
        let first = self.position();
        while !self.at_end() {
            self.parser.advance_token();
        }
        let body = format!("{head}{}", self.text_since(first));
        if is_atomic && !(self.take(Token::SemiColon) && self.word("end")) {
            return Err(several_statements().at(self.position()));
        }
        Ok(body)
    }

    fn function_option(&mut self, signature: &mut Signature) -> Result<()> {
        if let Some(volatility) = self.one_of(&["immutable", "stable", "volatile"]) {
            signature.volatility = volatility.to_uppercase();
        } else if self.word("strict") || self.words(&["returns", "null", "on", "null", "input"]) {
            signature.is_strict = true;
        } else if self.one_of(&["parallel", "cost", "rows"]).is_some() && !self.at_end() {
            self.parser.advance_token();
        } else if self.words(&["security", "definer"]) {
            return Err(Error::unsupported("SECURITY DEFINER").with_hint("A view reads with its owner's rights."));
        } else if self.at_word("set") {
            return Err(Error::unsupported("a function with settings of its own").at(self.position()));
        } else {
            let idle =
                ["called on null input", "security invoker", "external security invoker", "leakproof", "not leakproof"];
            if !idle.iter().any(|words| self.words(&Vec::from_iter(words.split(' ')))) {
                return Err(self.unexpected("AS, RETURN, LANGUAGE, STRICT, IMMUTABLE, STABLE or VOLATILE"));
            }
        }
        Ok(())
    }

    /// `(parameter, …) RETURNS …`
    fn signature(&mut self) -> Result<Signature> {
        let parameters = self.function_parameters()?;
        if let Some(name) = parameters.iter().filter_map(|parameter| parameter.name.as_ref()).duplicates().next() {
            return Err(Error::new(BAD_DEFINITION, format!("parameter name \"{name}\" used more than once")));
        } else if !parameters.is_sorted_by_key(|parameter| parameter.default.is_some()) {
            let message = "input parameters after one with a default value must also have defaults";
            return Err(Error::new(BAD_DEFINITION, message));
        } else if parameters.len() > PARAMETERS_MAX {
            let message = format!("functions cannot have more than {PARAMETERS_MAX} arguments");
            return Err(Error::new(Code::new(b"54023"), message));
        } else if !self.word("returns") {
            return Err(Error::new(BAD_DEFINITION, "function result type must be specified"));
        } else if let Some(kind) = self.one_of(&["trigger", "void", "record"]) {
            return Err(Error::unsupported(format_args!("a function that returns {kind}")));
        }
        let mut results_are_varchar = vec![];
        let mut result = |reader: &mut Self| {
            let (ty, is_varchar) = reader.function_type()?;
            results_are_varchar.push(is_varchar);
            Result::<Type>::Ok(ty)
        };
        let returns = if self.word("table") {
            Returns::Table(self.enclosed(|reader| Ok((reader.name()?.text, result(reader)?)))?)
        } else if self.word("setof") {
            let of_rows = |_| Error::unsupported("SETOF a row type").with_hint("Write RETURNS TABLE (column type, …).");
            Returns::SetOf(result(self).map_err(of_rows)?)
        } else {
            Returns::Value(result(self)?)
        };
        let (volatility, body) = ("VOLATILE".to_owned(), String::new());
        Ok(Signature { parameters, returns, is_strict: false, volatility, body, is_quoted: false, results_are_varchar })
    }

    fn function_parameters(&mut self) -> Result<Vec<FunctionParameter>> {
        self.expect(Token::LParen)?;
        let parameters = if *self.peek() == Token::RParen { vec![] } else { self.list(Self::function_parameter)? };
        self.expect(Token::RParen).map(|()| parameters)
    }

    fn function_parameter(&mut self) -> Result<FunctionParameter> {
        if let Some(mode) = self.one_of(&["out", "inout", "variadic"]) {
            let refusal = Error::unsupported(format_args!("a parameter that is {}", mode.to_uppercase()));
            return Err(refusal.with_hint("For several results, write RETURNS TABLE (column type, …)."));
        }
        self.word("in");
        let first = self.parser.index();
        let is_type_alone = self.parser.parse_data_type().is_ok()
            && (matches!(self.peek(), Token::Comma | Token::RParen | Token::Eq) || self.at_word("default"));
        self.seek(first);
        let name = if is_type_alone { None } else { Some(self.name()?.text) };
        let (ty, is_varchar) = self.function_type()?;
        let mut default = None;
        if self.word("default") || self.take(Token::Eq) {
            let position = self.position();
            self.parser.parse_expr().map_err(|_| self.unexpected("a value"))?;
            default = Some(self.text_since(position).to_owned());
        }
        Ok(FunctionParameter { name, ty, default, is_varchar })
    }

    /// As in PostgreSQL, it has no limit, whatever is written. Also gives [`FunctionParameter::is_varchar`].
    fn function_type(&mut self) -> Result<(Type, Option<bool>)> {
        let position = self.position();
        let written = self.read(Parser::parse_data_type)?;
        let ty = crate::declared_type(&written).map_err(|error| error.at(position))?.0.undeclared();
        let mut member = &written;
        while let ast::DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) = member {
            member = inner;
        }
        Ok((ty, ["text", "text[]"].contains(&ty.name()).then(|| is_varchar(member))))
    }

    /// `name(type, …)` as its entry is called, or just the name.
    pub(super) fn function_identity(&mut self) -> Result<Name> {
        let name = Name::of_relation(&self.object_name(Role::Called)?);
        match self.peek() {
            Token::LParen => Ok(Name { text: identity(&name.text, &self.function_parameters()?), ..name }),
            _ => Ok(name),
        }
    }

    /// Notes the calls in what has been read from this token on.
    pub(super) fn note_function_calls(&mut self, read: &impl Visit, first: usize) {
        let token = |at: usize| &self.parser.token_at(at).token;
        if (first + 1..self.parser.index())
            .any(|at| *token(at) == Token::LParen && matches!(token(at - 1), Token::Word(_)))
        {
            self.function_calls.extend(calls_in(read));
        }
    }
}

/// The name and the signature in a definition.
pub(crate) fn heading(text: &str) -> Result<(String, Signature)> {
    with_reader(text, |reader| {
        let (name, mut signature) = (reader.name()?.text, reader.signature()?);
        while !reader.at_end() && !reader.at_word("exact") {
            reader.function_option(&mut signature)?;
        }
        if !reader.word("exact") {
            signature.parameters.iter_mut().for_each(|parameter| parameter.is_varchar = None);
            signature.results_are_varchar.clear();
        }
        Ok((name, signature))
    })
}

fn several_statements() -> Error {
    Error::unsupported("a function whose body is not one query")
}

/// A body as the binder is to have it. A function of one value has its query's first row.
fn as_expression(body: &str, returns: &Returns) -> Result<String> {
    let statements = crate::parse(&with_named_placeholders(body)?)?;
    let [Statement { command: Command::Select { explain: None, what_if: None, select }, text, .. }] = &statements[..]
    else {
        return Err(several_statements());
    };
    if !CallSite::all_within(text)?.is_empty() {
        return Err(Error::unsupported("a question in a function").with_hint("Put it into a view, and read that."));
    } else if !matches!(returns, Returns::Value(_)) {
        return Ok(format!("({text})"));
    }
    let tree = select.tree();
    let value = with_reader(text, |reader| {
        reader.expect_word("select")?;
        let (position, value) = (reader.position(), reader.expr()?);
        let written = reader.text_since(position).to_owned();
        reader.word("as").then(|| reader.name()).transpose()?;
        Ok(Some(written).filter(|_| reader.at_end() && Calls::of(&value).is_of_one_row()))
    });
    let is_total = tree.body.as_select().is_some_and(|select| {
        let calls = Calls::of(&select.projection);
        select.group_by == ast::GroupByExpr::Expressions(vec![], vec![]) && calls.has_aggregate && !calls.has_others
    });
    Ok(match (value.ok().flatten(), &tree.limit_clause) {
        (Some(value), _) => value,
        _ if is_total => format!("({text})"),
        (_, Some(ast::LimitClause::LimitOffset { limit: Some(count), .. })) if is_one(count) => format!("({text})"),
        (_, None) if tree.fetch.is_none() && !matches!(*tree.body, ast::SetExpr::Query(_)) => {
            format!("({text} LIMIT 1)")
        }
        _ => format!("(SELECT * FROM ({text}) AS result LIMIT 1)"),
    })
}

fn is_one(count: &ast::Expr) -> bool {
    matches!(unparenthesized(count), ast::Expr::Value(it) if matches!(&it.value, ast::Value::Number(digits, _) if digits == "1"))
}

/// The calls of a select list, outside its subqueries, that bear on how many rows it has.
#[derive(Default)]
struct Calls {
    depth: usize,
    has_aggregate: bool,
    /// Windows and series.
    has_others: bool,
}

impl Calls {
    fn of(syntax: &impl Visit) -> Calls {
        let mut calls = Calls::default();
        _ = syntax.visit(&mut calls);
        calls
    }

    fn is_of_one_row(&self) -> bool {
        !self.has_aggregate && !self.has_others
    }
}

impl Visitor for Calls {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Infallible> {
        if let (ast::Expr::Function(call), 0) = (expr, self.depth) {
            let name = Name::of_relation(&call.name).text;
            let name = name.trim_start_matches("pg_catalog.");
            self.has_others |= call.over.is_some() || ["generate_series", "unnest"].contains(&name);
            self.has_aggregate |= is_aggregate(name) || !call.within_group.is_empty();
        }
        ControlFlow::Continue(())
    }
}

/// They do not know yet where their arguments begin.
pub(crate) fn calls_in(syntax: &impl Visit) -> Vec<FunctionCall> {
    let mut finder = Finder(vec![]);
    _ = syntax.visit(&mut finder);
    finder.0
}

struct Finder(Vec<FunctionCall>);

impl Finder {
    fn note(&mut self, name: &ast::ObjectName, arguments: &[FunctionArg]) -> ControlFlow<Infallible> {
        let name = Mention::of(name, Role::Called);
        if !is_built_in(&name.name) && arguments.first().and_then(definition_in).is_none() {
            self.0.push(FunctionCall { name, arguments: arguments.len(), inside: 0 });
        }
        ControlFlow::Continue(())
    }
}

impl Visitor for Finder {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Infallible> {
        match expr {
            ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) => {
                self.note(name, &list.args)
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_table_factor(&mut self, source: &TableFactor) -> ControlFlow<Infallible> {
        match source {
            TableFactor::Table { name, args: Some(ast::TableFunctionArgs { args, .. }), .. }
            | TableFactor::Function { name, args, .. } => self.note(name, args),
            _ => ControlFlow::Continue(()),
        }
    }
}

/// See [`FunctionCall::all_in`].
pub(crate) fn function_calls(statement: &str) -> Result<Vec<FunctionCall>> {
    let mut calls =
        with_reader(statement, |reader| reader.command().map(|_| std::mem::take(&mut reader.function_calls)))?;
    if calls.is_empty() {
        return Ok(calls);
    }
    calls.sort_by_key(|call| call.name.position());
    calls.dedup_by_key(|call| call.name.position());
    let tokens = tokenize(statement)?;
    calls.retain_mut(|call| {
        let open = tokens.get(tokens.partition_point(|token| start(token.span) < call.name.end()));
        open.filter(|open| open.token == Token::LParen).map(|open| call.inside = open.span.end.column as u32).is_some()
    });
    Ok(calls)
}
