//! The parts of statements that are parsed but not yet bound.
//!
//! Queries and expressions are `sqlparser`'s trees. In them, unquoted names are already in lower case, and the column
//! of a span is a position in the whole text.

use std::collections::{BTreeSet, HashSet};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use sqlparser::ast::{self, Visit, Visitor};
use sqlparser::tokenizer::Span;

use crate::mention::{Mention, Role};

#[derive(Clone, Debug, PartialEq)]
pub struct Name {
    pub text: String,
    /// Where it stands in the statement, for errors.
    pub position: u32,
}

#[derive(Clone, Debug)]
pub struct Select(pub(crate) Form);

#[derive(Clone, Debug)]
pub(crate) enum Form {
    /// `SELECT * FROM name`, with which most scenarios end. It needs no tree.
    Bare(Name),
    Tree(Arc<ast::Query>),
}

/// A predicate over a capture's output columns.
#[derive(Clone, Debug)]
pub struct Condition(pub(crate) Arc<ast::Expr>);

/// `INSERT INTO table …`
#[derive(Clone, Debug)]
pub struct Insert {
    pub table: Name,
    pub(crate) columns: Vec<Name>,
    /// Whether nobody wrote the list of columns, so that the rows may have fewer.
    pub(crate) is_list_implied: bool,
    pub(crate) rows: Inserted,
}

#[derive(Clone, Debug)]
pub(crate) enum Inserted {
    /// `DEFAULT` is absent.
    Values(Arc<Vec<Vec<Option<ast::Expr>>>>),
    Query(Arc<ast::Query>),
}

/// The statements of `WHAT IF (…)`.
#[derive(Clone, Debug, Default)]
pub struct WhatIf(pub(crate) Arc<[Arc<Step>]>);

/// Tells a statement, and its copies, from all others that this process has read, be they of the same words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StepId(u64);

impl StepId {
    pub(crate) fn next() -> StepId {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        StepId(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

/// One statement of a scenario.
#[derive(Clone, Debug)]
pub struct Step {
    pub id: StepId,
    /// As written.
    pub text: String,
    /// As it was parsed, if it is a named scenario's and had to be written out.
    pub(crate) resolved_text: Option<String>,
    /// Where it starts in what the client sent, for errors.
    pub position: u32,
    /// The table, the parameter or the scenario.
    pub target: Name,
    /// Whether it has a subquery, a `FROM` or a `USING`.
    pub is_joined: bool,
    /// The values that the sweeps around it have given it. No input of a question that it is put under takes their place.
    pub inputs: Vec<crate::Coordinate>,
    /// Whether it changes a pinned version as that version's capture does: with the defaults and constraints of then.
    pub is_as_captured: bool,
    /// Whether a statement further out runs it for the sake of its errors.
    pub(crate) is_checked: bool,
    pub(crate) alias: Option<Name>,
    pub(crate) verb: Verb,
    pub(crate) origin: Origin,
    pub(crate) tail: Tail,
}

/// The clauses that only a change which is stored may end with.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tail {
    pub on_conflict: Option<Arc<OnConflict>>,
    pub returning: Vec<ast::SelectItem>,
    /// Those of a `COPY (…) TO STDOUT` that stands around the change.
    pub copied_as: Option<Arc<crate::CopyOptions>>,
}

/// `ON CONFLICT [target] DO NOTHING | DO UPDATE SET … [WHERE …]`
#[derive(Debug)]
pub(crate) struct OnConflict {
    pub target: ConflictTarget,
    /// Absent for `DO NOTHING`. It is a [`Verb::Update`] without tables of its own.
    pub update: Option<Verb>,
}

/// The unique keys whose conflicts an `INSERT` settles.
#[derive(Clone, Debug)]
pub enum ConflictTarget {
    AnyKey,
    Columns(Vec<Name>),
    Constraint(Name),
}

impl Visit for Tail {
    fn visit<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break> {
        self.on_conflict.iter().try_for_each(|clause| clause.update.visit(visitor))?;
        self.returning.visit(visitor)
    }
}

/// Where a scenario's statement was written.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Origin {
    /// In the client's statement.
    Sent,
    /// In the statement around a question, which checks it.
    Around,
    /// In a string, to which its positions refer.
    Quoted,
    /// In this named scenario. Its `position` is then that of the name, and others mean nothing.
    Scenario(String),
    /// Nowhere. It sets the parameter that has the name of a sweep's input.
    Input,
}

/// An absent value is `DEFAULT`.
#[derive(Clone, Debug)]
pub(crate) enum Verb {
    Update {
        set: Vec<(Name, Option<ast::Expr>)>,
        from: Vec<ast::TableWithJoins>,
        condition: Option<ast::Expr>,
    },
    Delete {
        using: Vec<ast::TableWithJoins>,
        condition: Option<ast::Expr>,
    },
    Insert(Insert),
    /// Only by itself, and in no scenario.
    Merge(Box<Merge>),
    Set(Option<ast::Expr>),
    /// `SCENARIO name`, which has to be written out before it is bound.
    Scenario,
}

/// What follows `MERGE INTO table`.
#[derive(Clone, Debug)]
pub(crate) struct Merge {
    pub source: ast::TableWithJoins,
    pub on: ast::Expr,
    /// `NOT EXISTS (SELECT * FROM table WHERE on)`, which nobody wrote.
    pub is_unmatched: ast::Expr,
    pub matched: Vec<When>,
    pub unmatched: Vec<When>,
}

/// `WHEN [NOT] MATCHED [AND condition] THEN action`
#[derive(Clone, Debug)]
pub(crate) struct When {
    pub position: u32,
    pub condition: Option<ast::Expr>,
    /// Absent for `DO NOTHING`. It has no tables or condition of its own.
    pub action: Option<Verb>,
}

impl Visit for Verb {
    fn visit<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break> {
        match self {
            Verb::Update { set, from, condition } => {
                set.iter().try_for_each(|(_, value)| value.visit(visitor))?;
                from.visit(visitor)?;
                condition.visit(visitor)
            }
            Verb::Delete { using, condition } => {
                using.visit(visitor)?;
                condition.visit(visitor)
            }
            Verb::Insert(Insert { rows: Inserted::Values(rows), .. }) => rows.as_ref().visit(visitor),
            Verb::Insert(Insert { rows: Inserted::Query(query), .. }) => query.as_ref().visit(visitor),
            Verb::Merge(merge) => {
                merge.source.visit(visitor)?;
                merge.on.visit(visitor)?;
                merge.matched.iter().chain(&merge.unmatched).try_for_each(|when| {
                    when.condition.visit(visitor)?;
                    when.action.visit(visitor)
                })
            }
            Verb::Set(value) => value.visit(visitor),
            Verb::Scenario => ControlFlow::Continue(()),
        }
    }
}

impl Verb {
    /// Whether it has a subquery, a `FROM` or a `USING`.
    pub(crate) fn is_joined(&self) -> bool {
        struct Finder;
        impl Visitor for Finder {
            type Break = ();

            fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
                ControlFlow::Break(())
            }

            fn pre_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<()> {
                ControlFlow::Break(())
            }
        }
        self.visit(&mut Finder).is_break()
    }
}

/// The lines of `ALLOW (…)`.
#[derive(Debug, Default)]
pub(crate) struct Allow {
    /// As written, but for the `SCENARIO` lines, which are not kept.
    pub lines: Vec<String>,
    /// Whether it has the line `ALL`.
    pub all: bool,
    pub scenarios: Vec<Name>,
    pub classes: Vec<ClassLine>,
    pub parameters: Vec<ParameterLine>,
    /// The operators in `EXCEPT`, each in its standard spelling, if `WHY NOT` is declared.
    pub why_not: Option<Vec<Name>>,
}

#[derive(Debug)]
pub(crate) struct ClassLine {
    pub text: String,
    pub table: Name,
    pub action: ActionLine,
    pub by: Option<Vec<Name>>,
    pub scope: Option<ast::Expr>,
}

#[derive(Debug)]
pub(crate) enum ActionLine {
    Update(Vec<(Name, DomainLine)>),
    /// `SET *`
    UpdateAll,
    Delete,
    Insert,
}

#[derive(Debug)]
pub(crate) struct ParameterLine {
    pub name: Name,
    pub ty: ast::DataType,
    pub default: ast::Expr,
    pub domain: DomainLine,
}

#[derive(Debug)]
pub(crate) enum DomainLine {
    Any,
    List(Vec<ast::Expr>),
    Between(Box<ast::Expr>, Box<ast::Expr>),
}

impl Name {
    pub(crate) fn of(ident: &ast::Ident) -> Name {
        Name { text: ident.value.clone(), position: start(ident.span) }
    }

    /// A relation's name, without the database and the schema `public`.
    pub fn of_relation(name: &ast::ObjectName) -> Name {
        Name::of_path(name.0.iter().filter_map(ast::ObjectNamePart::as_ident))
    }

    /// As [`Name::of_relation`].
    pub(crate) fn of_path<'i>(path: impl IntoIterator<Item = &'i ast::Ident>) -> Name {
        let idents: Vec<_> = path.into_iter().collect();
        let parts: Vec<_> = idents.iter().map(|ident| ident.value.as_str()).collect();
        let text = match parts[..] {
            [schema, name] | ["whatif", schema, name] => in_schema(schema, name),
            _ => parts.join("."),
        };
        Name { text, position: idents.first().map_or(1, |ident| start(ident.span)) }
    }
}

/// An identifier as it has to be written.
pub fn quote(name: &str) -> String {
    let plain = name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_')
        && !is_reserved(name);
    if plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// The schema of each session's own tables and views.
pub const TEMPORARY_SCHEMA: &str = "pg_temp";

/// Whether the name is in that schema.
pub fn is_temporary(name: &str) -> bool {
    name.split_once('.').is_some_and(|(schema, _)| schema == TEMPORARY_SCHEMA)
}

/// The name by which a relation of this schema is known.
pub fn in_schema(schema: &str, name: &str) -> String {
    if schema == "public" { name.to_owned() } else { format!("{schema}.{name}") }
}

/// A relation's name as it has to be written, with its schema if it has one.
pub fn quote_relation(name: &str) -> String {
    name.split('.').map(quote).collect::<Vec<_>>().join(".")
}

/// The same, with its schema even if that is `public`.
pub fn quote_with_schema(name: &str) -> String {
    if name.contains('.') { quote_relation(name) } else { format!("public.{}", quote(name)) }
}

/// Whether PostgreSQL takes the word for no column's name, unless it is quoted.
pub fn is_reserved(word: &str) -> bool {
    const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization binary both case cast \
        check collate collation column concurrently constraint create cross current_catalog current_date current_role \
        current_schema current_time current_timestamp current_user default deferrable desc distinct do else end except \
        false fetch for foreign freeze from full grant group having ilike in initially inner intersect into is isnull \
        join lateral leading left like limit localtime localtimestamp natural not notnull null offset on only or order \
        outer overlaps placing primary references returning right select session_user similar some symmetric table \
        tablesample then to trailing true union unique user using variadic verbose when where window with";
    static WORDS: LazyLock<HashSet<&str>> = LazyLock::new(|| RESERVED.split(' ').collect());
    WORDS.contains(word)
}

pub fn start(span: Span) -> u32 {
    span.start.column as u32
}

/// Whether the expression is just `$input`.
pub(crate) fn is_input(expr: &ast::Expr, input: &str) -> bool {
    matches!(crate::bind::naming::unparenthesized(expr), ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. })
        if name[1..].eq_ignore_ascii_case(input))
}

pub(crate) fn reads_input(syntax: &impl Visit, input: &str) -> bool {
    let look =
        |expr: &ast::Expr| if is_input(expr, input) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    ast::visit_expressions(syntax, look).is_break()
}

impl Select {
    pub(crate) fn of(tree: impl Into<Arc<ast::Query>>) -> Select {
        Select(Form::Tree(tree.into()))
    }

    /// Its syntax tree, in which unquoted names are in lower case.
    pub fn tree(&self) -> Arc<ast::Query> {
        match &self.0 {
            Form::Bare(name) => crate::parse::select_from(&ast::Ident::new(&name.text).into(), &[]).into(),
            Form::Tree(tree) => tree.clone(),
        }
    }

    /// Whether `$input` is written anywhere in it.
    pub fn reads_input(&self, input: &str) -> bool {
        matches!(&self.0, Form::Tree(tree) if reads_input(tree.as_ref(), input))
    }

    /// See [`check_questions_in`].
    pub(crate) fn check_questions(&self) -> exact::Result<()> {
        if let Form::Tree(tree) = &self.0 { check_questions_in(tree.as_ref()) } else { Ok(()) }
    }

    /// See [`crate::Statement::relations`].
    pub fn relations(&self) -> BTreeSet<String> {
        match &self.0 {
            Form::Bare(name) => BTreeSet::from([name.text.clone()]),
            Form::Tree(tree) => relations_in(tree.as_ref()),
        }
    }
}

pub(crate) fn relations_in(syntax: &impl Visit) -> BTreeSet<String> {
    let mut mentions = Mentions::default();
    _ = syntax.visit(&mut mentions);
    mentions.answers.into_iter().chain(mentions.relations.into_iter().map(|mention| mention.name)).collect()
}

pub(crate) fn mentions_in(syntax: &impl Visit) -> Vec<Mention> {
    let mut mentions = Mentions::default();
    _ = syntax.visit(&mut mentions);
    mentions.relations
}

/// Fails if a question in `FROM` names a query of a `WITH` around it. It is run by itself, and would read what is stored.
pub(crate) fn check_questions_in(syntax: &impl Visit) -> exact::Result<()> {
    let mut mentions = Mentions::default();
    _ = syntax.visit(&mut mentions);
    for (question, in_sight) in mentions.answers_under_with {
        if let Some(name) = crate::Answer::bare_names_read(&question.text).iter().find(|name| in_sight.contains(name)) {
            return Err(exact::Error::unsupported(format_args!(
                "a question in FROM that reads \"{name}\" of a WITH around it"
            ))
            .with_hint("Move the WITH into the question. If you mean what is stored, write its schema.")
            .at(question.position));
        }
    }
    Ok(())
}

/// Collects the names in `FROM` that no `WITH` explains.
#[derive(Default)]
struct Mentions {
    relations: Vec<Mention>,
    /// The calls of [`ANSWER_FUNCTIONS`].
    answers: Vec<String>,
    /// Those of them that have queries of a `WITH` in sight, with the names of these.
    answers_under_with: Vec<(Name, Vec<String>)>,
    /// For each query around, the names of its `WITH`, and how many of them have been defined so far.
    withs: Vec<(Vec<String>, usize)>,
}

impl Visitor for Mentions {
    type Break = std::convert::Infallible;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Self::Break> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        let names: Vec<_> = ctes.map(|cte| cte.alias.name.value.clone()).collect();
        let defined = if query.with.as_ref().is_some_and(|with| with.recursive) { names.len() } else { 0 };
        self.withs.push((names, defined));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Self::Break> {
        self.withs.pop();
        // A query's definitions are the first queries that are visited inside it.
        if let Some((_, defined)) = self.withs.last_mut() {
            *defined += 1;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, source: &ast::TableFactor) -> ControlFlow<Self::Break> {
        let mut defined = self.withs.iter().flat_map(|(names, defined)| names.iter().take(*defined)).peekable();
        let ast::TableFactor::Table { name: relation, args: None, alias, .. } = source else {
            if let Some(Ok(name)) = answer_name(source) {
                self.answers.push(name.text.clone());
                self.answers_under_with.extend(defined.peek().is_some().then(|| (name, defined.cloned().collect())));
            }
            return ControlFlow::Continue(());
        };
        let mut mention = Mention::of(relation, Role::Read { has_alias: alias.is_some() });
        mention.columns_taken = alias.as_ref().map_or(0, |alias| alias.columns.len());
        if !mention.is_bare || !defined.any(|cte| *cte == mention.name) {
            self.relations.push(mention);
        }
        ControlFlow::Continue(())
    }
}

impl Condition {
    /// Whether `$input` is written anywhere in it.
    pub fn reads_input(&self, input: &str) -> bool {
        reads_input(self.0.as_ref(), input)
    }

    /// Its conjuncts, each with its text.
    pub fn conjuncts(&self) -> Vec<(String, Condition)> {
        if !crate::parse::is_shallow(self.0.as_ref()) {
            return vec![(self.0.to_string(), self.clone())];
        }
        let conjuncts = crate::bind::naming::operands_of(&self.0, &ast::BinaryOperator::And).into_iter();
        conjuncts
            .map(|conjunct| (crate::without_definitions(conjunct.to_string()), Condition(Arc::new(conjunct.clone()))))
            .collect()
    }
}

/// The functions that give an answer as a relation.
pub(crate) const ANSWER_FUNCTIONS: [&str; 5] = ["what_if", "why_not", "trace", "sources", "answer"];

/// If the item in `FROM` calls one of the [`ANSWER_FUNCTIONS`], the name by which it is looked up: the call itself, in
/// a standard spelling that [`crate::Answer::named`] reads.
pub(crate) fn answer_name(source: &ast::TableFactor) -> Option<exact::Result<Name>> {
    let ast::TableFactor::Table { name, args: Some(ast::TableFunctionArgs { args, .. }), .. } = source else {
        return None;
    };
    let Name { text, position } = Name::of_relation(name);
    let function = text.strip_prefix("whatif.").unwrap_or(&text);
    if !ANSWER_FUNCTIONS.contains(&function) {
        return None;
    }
    let spelled = args.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => spelled_text(expr),
        _ => None,
    });
    Some(match spelled.collect::<Option<Vec<_>>>() {
        Some(arguments) => Ok(Name { text: format!("{function}({})", arguments.join(", ")), position }),
        None => Err(exact::Error::unsupported(format_args!("computing an argument of {function}"))
            .with_hint("Give a string, or a bound parameter.")
            .at(position)),
    })
}

fn spelled_text(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } => spelled_text(inner),
        ast::Expr::Value(literal) => match &literal.value {
            ast::Value::Placeholder(name) => Some(name.clone()),
            value => value.clone().into_string().map(|text| format!("'{}'", text.replace('\'', "''"))),
        },
        _ => None,
    }
}
