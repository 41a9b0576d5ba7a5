//! Every statement that we take.

use std::collections::BTreeSet;
use std::fmt;

use exact::{Error, Expr, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::syntax::{ActionLine, Allow, DomainLine, quote_relation};
use crate::{AlterTable, Axis, Condition, CreateTableAs, Insert, Name, Select, Step, Table, WhatIf};

#[derive(Clone, Debug)]
pub struct Statement {
    /// As written, without the semicolon.
    pub text: String,
    /// What the client sent before and after that, since the last semicolon and up to the next.
    pub comments: [String; 2],
    /// Where it starts in what the client sent.
    pub position: u32,
    /// The highest `$n` in it.
    pub placeholders: usize,
    /// False if it is sure to have no [long names](crate::long_names) that are yet to be truncated.
    pub may_have_long_names: bool,
    /// Whether it has a [call](crate::FunctionCall) that is yet to be given a definition.
    pub calls_functions: bool,
    pub command: Command,
}

/// Relations are named as [`Statement::relations`] names them.
#[derive(Clone, Debug)]
pub enum Command {
    CreateTable(CreateTable),
    CreateExternalTable(crate::CreateExternalTable),
    CreateView(CreateView),
    CreateFunction(Box<crate::CreateFunction>),
    CreateSchema {
        name: Name,
        if_not_exists: bool,
        /// `AUTHORIZATION role`
        owner: Option<Name>,
    },
    Drop(DropNames),
    DropIndex(crate::DropIndex),
    /// `CREATE INDEX`, `ANALYZE`, `VACUUM` or `UNLISTEN`, for which there is nothing to do. It has its command tag.
    Needless(&'static str),
    CopyFrom(CopyFrom),
    CopyTo(CopyTo),
    Insert(Insert),
    /// `UPDATE`, `DELETE`, or an `INSERT` that reads tables.
    Change(std::sync::Arc<Step>),
    CreateTableAs(CreateTableAs),
    AlterTable(AlterTable),
    Truncate {
        names: Vec<Name>,
        /// Whether the tables that refer to them are emptied too.
        cascade: bool,
    },
    /// `PURGE TABLE name, …`
    Purge(Vec<Name>),
    /// `BACKUP TO 'path' [VERIFY]`
    Backup {
        path: String,
    },
    /// `SHOW BACKUPS IN 'path'`
    ShowBackups(String),
    /// `RESTORE [BACKUP number] FROM 'path'`
    Restore {
        path: String,
        number: Option<u64>,
    },
    CreateCapture(CreateCapture),
    CloneCapture(CloneCapture),
    RefreshCapture(Vec<Name>),
    AlterCapture(AlterCapture),
    /// `ALTER CAPTURE name REFRESH EVERY 'interval'`, or without a period `… REFRESH MANUALLY`
    ScheduleCapture {
        name: Name,
        period: Option<exact::Interval>,
    },
    CreateScenario(CreateScenario),
    RefreshScenario(Name),
    /// `[WHAT IF (…)] COMPARE …`, `SWEEP …` or `SEEK …`
    Explore {
        what_if: Option<WhatIf>,
        how: Exploration,
        select: Select,
    },
    /// `[EXPLAIN [ANALYZE]] [WHAT IF (…)] SELECT …`
    Select {
        explain: Option<Explain>,
        what_if: Option<WhatIf>,
        select: Select,
    },
    /// `[WHAT IF (…)] WHY NOT capture WHERE …`
    WhyNot {
        what_if: Option<WhatIf>,
        capture: Name,
        condition: Condition,
        /// Whether it is a call of `trace()`, which asks about the same rows.
        is_trace: bool,
    },
    /// `SHOW POLYNOMIAL capture [WHERE …] [LIMIT n]`
    ShowPolynomial {
        capture: Name,
        condition: Option<Condition>,
        limit: Option<u64>,
    },
    DescribeCapture(Name),
    User(UserChange),
    Membership(crate::MembershipChange),
    Annotate(crate::Annotate),
    Cursor(CursorCommand),
    Transaction(Transaction),
    /// The name is in lower case, and a list of values is joined by commas. No value means `DEFAULT`.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    /// `SET TRANSACTION …`, or `SET SESSION CHARACTERISTICS AS TRANSACTION …`, which sets the modes' defaults.
    SetTransaction {
        modes: Vec<TransactionMode>,
        for_session: bool,
    },
    /// No name means `ALL`, here and in the next two.
    Show(Option<String>),
    Reset(Option<String>),
    Deallocate(Option<String>),
    /// `DISCARD ALL`, `DISCARD TEMP`, or one of the forms that find nothing to discard here.
    Discard {
        all: bool,
        temporary: bool,
    },
}

/// `DECLARE`, `FETCH`, `MOVE` or `CLOSE`. No count and no name mean `ALL`.
#[derive(Clone, Debug)]
pub enum CursorCommand {
    Declare { name: String, is_binary: bool, is_held: bool, query: Box<Statement> },
    Fetch { name: String, count: Option<u64>, is_move: bool },
    Close(Option<String>),
}

/// What can have a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Table,
    Capture,
    Scenario,
    View,
    Schema,
    Function,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Kind::Table => "table",
            Kind::Capture => "capture",
            Kind::Scenario => "scenario",
            Kind::View => "view",
            Kind::Schema => "schema",
            Kind::Function => "function",
        })
    }
}

/// `DROP kind [IF EXISTS] name, … [CASCADE]`
#[derive(Clone, Debug)]
pub struct DropNames {
    pub kind: Kind,
    pub names: Vec<Name>,
    pub if_exists: bool,
    /// Whether what depends on them goes too.
    pub cascade: bool,
}

/// `CREATE [OR REPLACE] VIEW name [(column, …)] AS SELECT …`
#[derive(Clone, Debug)]
pub struct CreateView {
    pub name: Name,
    pub or_replace: bool,
    /// New names for the first columns.
    pub columns: Vec<Name>,
    pub select: Select,
    /// The query as written.
    pub query_text: String,
}

/// `CREATE [OR REPLACE] SCENARIO name AS (…)`
#[derive(Clone, Debug)]
pub struct CreateScenario {
    pub name: Name,
    pub or_replace: bool,
    /// The statements as written, in their parentheses.
    pub text: String,
    pub what_if: WhatIf,
}

/// Under which scenarios one `SELECT` is asked, and what is made of the answers.
#[derive(Clone, Debug)]
pub enum Exploration {
    /// `COMPARE [STEPWISE | SHAPLEY] [BY (column, …)] select`
    Compare { keys: Option<Vec<Name>>, attribution: Option<Attribution> },
    /// `SWEEP axis, … select`
    Sweep(Vec<Axis>),
    /// `SEEK axis SO THAT (select) = target`
    Seek { axis: Box<Axis>, target: Select },
}

/// How `COMPARE` shares a difference out among the scenario's statements.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attribution {
    /// Each gets what it adds to those before it.
    Stepwise,
    /// Each gets the mean of that over all orders.
    Shapley,
}

impl Exploration {
    /// Those that it asks of the baseline, for its points or its target.
    pub fn queries(&self) -> impl Iterator<Item = &Select> {
        let target = if let Exploration::Seek { target, .. } = self { Some(target) } else { None };
        self.axes().iter().filter_map(|axis| Some(axis.query()?.0)).chain(target)
    }

    /// The inputs that it varies.
    pub fn axes(&self) -> &[Axis] {
        match self {
            Exploration::Compare { .. } => &[],
            Exploration::Sweep(axes) => axes,
            Exploration::Seek { axis, .. } => std::slice::from_ref(axis),
        }
    }
}

/// `CREATE USER name [WITH] PASSWORD '…' [ADMINISTRATOR | ANALYST]`, and likewise `ALTER` and `DROP`.
#[derive(Clone, Debug)]
pub struct UserChange {
    pub action: UserAction,
    pub name: Name,
    /// The further names of a `DROP`.
    pub others: Vec<Name>,
    pub password: Option<String>,
    pub is_administrator: Option<bool>,
    /// `LOGIN` or `NOLOGIN`
    pub can_sign_in: Option<bool>,
    /// `IN ROLE role, …`
    pub in_roles: Vec<Name>,
    /// `SET name = value`, or without a value `RESET name`: the most that the user may have of a setting.
    pub quota: Option<(String, Option<String>)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum UserAction {
    Create,
    Alter,
    Drop { if_exists: bool },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Transaction {
    Begin(Vec<TransactionMode>),
    Commit,
    Rollback,
    /// `COMMIT AND CHAIN` or `ROLLBACK AND CHAIN`: the next block begins at once, with the same modes.
    Chain {
        commit: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

/// `READ ONLY`, `ISOLATION LEVEL …` or the like, as the setting that it stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TransactionMode {
    pub setting: &'static str,
    pub value: &'static str,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTable {
    pub table: Table,
    /// Absent when the statement leaves the choice open.
    pub layout: Option<Layout>,
    /// An expression over one row, as [`Table::column`] has them.
    pub partition_by: Option<Expr>,
    pub if_not_exists: bool,
    pub constraints: Vec<crate::WrittenConstraint>,
    /// With any of these it is not whole: see [`CreateTable::with_columns_of`]. Until then `storage` is as written.
    pub likes: Vec<crate::Like>,
    pub(crate) storage: crate::alteration::Storage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    /// By the column at this position.
    By(usize),
    Randomly,
    Replicated,
}

#[derive(Clone, Debug)]
pub struct CopyFrom {
    pub table: Name,
    /// Empty for all of them. See [`Table::positions`].
    pub columns: Vec<Name>,
    /// A file, a folder or a URL. Absent for `STDIN`.
    pub path: Option<String>,
    pub options: CopyOptions,
    pub reload: Reload,
    /// With `INFER`: how to store the table, which is created from the files' columns unless it exists.
    pub(crate) inferred: Option<crate::alteration::Storage>,
}

/// Which of a path's files a `COPY` loads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reload {
    All,
    /// `NEW_FILES`: those that the table has not loaded. It is an error if one that it has loaded has changed.
    New,
    /// `NEW_FILES, IGNORE_CHANGED`
    NewIgnoringChanged,
}

impl CopyFrom {
    /// Whether it has the option `INFER`.
    pub fn infers(&self) -> bool {
        self.inferred.is_some()
    }

    /// The statement that creates its table, whose columns have turned out to be these.
    pub fn creation_of(&self, table: Table) -> Result<CreateTable> {
        self.inferred.clone().unwrap_or_default().of(table, false)
    }
}

/// `COPY … TO`. A table is turned into the query that reads it.
#[derive(Clone, Debug)]
pub struct CopyTo {
    pub what_if: Option<WhatIf>,
    pub select: Select,
    /// A file or a URL. Absent for `STDOUT`.
    pub path: Option<String>,
    pub options: CopyOptions,
    /// `OVERWRITE`: a file that has the path is replaced.
    pub overwrites: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Text,
    Csv,
    Parquet,
    /// PostgreSQL's own, only from and to the client.
    Binary,
    /// An object for each row.
    Json,
}

/// With the format's defaults filled in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyOptions {
    pub format: Format,
    pub header: Header,
    pub delimiter: u8,
    /// The text that stands for NULL. JSON has none, unless it is given.
    pub null: Option<String>,
    pub quote: u8,
    pub escape: u8,
    pub encoding: String,
    /// `SKIP n`: the lines above the header or the first row.
    pub skipped_lines: u64,
    /// `DECIMAL_SEPARATOR ','`
    pub has_decimal_comma: bool,
    pub force_null: ForcedColumns,
    pub force_not_null: ForcedColumns,
    /// `ON_ERROR ignore`
    pub skips_bad_rows: bool,
    /// `FILL_MISSING`: a column that is not among a file's names takes its default.
    pub fills_missing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Header {
    Absent,
    Present,
    Match,
    ByName,
}

/// `(a, b)` or `*`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ForcedColumns {
    pub all: bool,
    pub names: Vec<String>,
}

impl ForcedColumns {
    pub fn has(&self, column: &str) -> bool {
        self.all || self.names.iter().any(|name| name == column)
    }
}

/// What `EXPLAIN` tells of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Explain {
    /// How it is answered.
    Plan,
    /// Also what each step has read, and how long it took.
    Analyze,
}

#[derive(Clone, Debug)]
pub struct CreateCapture {
    pub name: Name,
    pub explain: bool,
    pub or_replace: bool,
    /// The query as written.
    pub query_text: String,
    pub(crate) select: Select,
    pub(crate) allow: std::sync::Arc<Allow>,
}

/// `CREATE [OR REPLACE] CAPTURE name CLONE source`
#[derive(Clone, Debug)]
pub struct CloneCapture {
    pub name: Name,
    pub or_replace: bool,
    pub source: Name,
}

/// `ALTER CAPTURE name ALLOW (…)`, or `ALTER CAPTURE name ACCEPT`
#[derive(Clone, Debug)]
pub struct AlterCapture {
    pub name: Name,
    /// As written.
    pub lines: Vec<String>,
    /// The names in its `SCENARIO` lines, which are not among those.
    pub scenarios: Vec<Name>,
    pub accepts: bool,
}

impl Statement {
    /// The one statement of a text that was made from one.
    pub fn parse(text: &str) -> Result<Statement> {
        crate::parse(text)?.pop().ok_or_else(|| Error::internal("a statement's text is empty"))
    }

    /// For `WHAT IF (…) SELECT`, the query alone. Its text changes too, since that is read again when names are written out.
    pub fn without_scenario(&self) -> Result<Option<Statement>> {
        let Command::Select { explain: None, what_if: Some(_), select } = &self.command else { return Ok(None) };
        let (text, skipped) = crate::parse::after_what_if(&self.text)?;
        let command = Command::Select { explain: None, what_if: None, select: select.clone() };
        Ok(Some(Statement {
            text,
            comments: Default::default(),
            position: self.position + skipped,
            placeholders: self.placeholders,
            may_have_long_names: self.may_have_long_names,
            calls_functions: self.calls_functions,
            command,
        }))
    }

    /// The tables, captures and views that binding it will look up. `public.x` is `x`, and a relation of any other
    /// schema is `schema.x`. The tables that `WHAT IF` changes are not among them: each capture knows its own.
    pub fn relations(&self) -> BTreeSet<String> {
        match &self.command {
            Command::Explore { how, select, .. } => how.queries().chain([select]).flat_map(Select::relations).collect(),
            Command::Select { select, .. }
            | Command::CopyTo(CopyTo { select, .. })
            | Command::CreateView(CreateView { select, .. })
            | Command::CreateTableAs(CreateTableAs { select, .. }) => select.relations(),
            Command::Change(step) => step.relations().into_iter().chain([step.target.text.clone()]).collect(),
            Command::CreateCapture(create) => create.relations(),
            Command::Truncate { names, .. } | Command::Purge(names) | Command::RefreshCapture(names) => {
                names.iter().map(|name| name.text.clone()).collect()
            }
            Command::CopyFrom(CopyFrom { table: name, .. })
            | Command::Insert(Insert { table: name, .. })
            | Command::DescribeCapture(name)
            | Command::CloneCapture(CloneCapture { source: name, .. })
            | Command::AlterCapture(AlterCapture { name, .. })
            | Command::ScheduleCapture { name, .. }
            | Command::WhyNot { capture: name, .. }
            | Command::ShowPolynomial { capture: name, .. } => BTreeSet::from([name.text.clone()]),
            _ => BTreeSet::new(),
        }
    }

    /// Fails if a question in its `FROM` names a query of a `WITH` around it, which it cannot see.
    pub fn check_questions(&self) -> exact::Result<()> {
        let in_step = |step: &std::sync::Arc<Step>| {
            crate::syntax::check_questions_in(&step.verb).and_then(|()| crate::syntax::check_questions_in(&step.tail))
        };
        self.command.what_if().into_iter().flatten().flat_map(WhatIf::steps).try_for_each(in_step)?;
        if let Command::Explore { how, .. } = &self.command {
            how.queries().try_for_each(Select::check_questions)?;
        }
        match &self.command {
            Command::Select { select, .. }
            | Command::Explore { select, .. }
            | Command::CopyTo(CopyTo { select, .. })
            | Command::CreateView(CreateView { select, .. })
            | Command::CreateTableAs(CreateTableAs { select, .. }) => select.check_questions(),
            Command::Change(step) => in_step(step),
            _ => Ok(()),
        }
    }
}

impl Command {
    /// Puts these statements before those of its `WHAT IF`, if it is a command that may have one.
    pub fn put_under(&mut self, first: &WhatIf) {
        if let Command::Select { what_if, .. } | Command::Explore { what_if, .. } | Command::WhyNot { what_if, .. } =
            self
        {
            let own = what_if.iter().flat_map(WhatIf::steps);
            *what_if = Some(WhatIf(first.steps().iter().chain(own).cloned().collect()));
        }
    }

    /// Its `WHAT IF`, or the lack of one, if it is a command that may have one.
    pub fn what_if(&self) -> Option<&Option<WhatIf>> {
        match self {
            Command::Select { what_if, .. }
            | Command::Explore { what_if, .. }
            | Command::WhyNot { what_if, .. }
            | Command::CopyTo(CopyTo { what_if, .. })
            | Command::CreateTableAs(CreateTableAs { what_if, .. }) => Some(what_if),
            Command::Cursor(CursorCommand::Declare { query, .. }) => query.command.what_if(),
            _ => None,
        }
    }
}

/// What a line of `ALLOW` can name in a table.
#[derive(Clone, Copy)]
pub enum Named<'a> {
    /// One that is set.
    Column(&'a str),
    Deletion,
    Insertion,
}

impl CreateCapture {
    /// A statement that makes the same capture.
    pub fn definition(&self) -> String {
        self.definition_with(&self.allow.lines)
    }

    /// The same, with the calls in its lines of `ALLOW` as they were written.
    pub fn definition_with_plain_lines(&self) -> String {
        self.definition_with(&Vec::from_iter(self.allow.lines.iter().cloned().map(crate::without_definitions).unique()))
    }

    /// The inverse of [`CreateCapture::definition`].
    pub fn parse(definition: &str) -> Result<CreateCapture> {
        match Statement::parse(definition)?.command {
            Command::CreateCapture(create) => Ok(create),
            _ => Err(Error::internal("a capture's definition creates no capture")),
        }
    }

    /// The same with those of these lines of `ALLOW` that it lacks. One that declares a parameter again takes the
    /// place of the old one.
    pub fn allowing(&self, lines: &[String]) -> Result<CreateCapture> {
        let mut all = self.allow.lines.clone();
        for line in lines.iter().unique().filter(|line| !self.allow.lines.contains(line)) {
            let parameter = crate::parse::parameter_declared(line);
            match all.iter_mut().find(|old| parameter.is_some() && crate::parse::parameter_declared(old) == parameter) {
                Some(old) => old.clone_from(line),
                None => all.push(line.clone()),
            }
        }
        Ok(CreateCapture { allow: CreateCapture::parse(&self.definition_with(&all))?.allow, ..self.clone() })
    }

    /// Whether it has this line of `ALLOW`, in these words.
    pub fn has_line(&self, line: &str) -> bool {
        self.allow.lines.iter().any(|own| own == line)
    }

    /// The tables that a class names, and the query does not read.
    pub fn unread_tables(&self) -> BTreeSet<String> {
        &self.relations() - &self.select.relations()
    }

    /// The same without its classes on these tables.
    pub fn without_classes_on(&self, tables: &BTreeSet<String>) -> Result<CreateCapture> {
        let (bare, mut kept) = (CreateCapture::parse("CREATE CAPTURE c AS SELECT 1")?, vec![]);
        for line in self.allow.lines.chunks(1) {
            if bare.allowing(line)?.relations().is_disjoint(tables) {
                kept.extend_from_slice(line);
            }
        }
        Ok(CreateCapture { allow: CreateCapture::parse(&self.definition_with(&kept))?.allow, ..self.clone() })
    }

    /// The line of one of its parameters, widened to have this value. Absent if it has it, or if a range would have to have NULL.
    pub fn line_admitting(&self, parameter: &crate::Parameter, value: &exact::Value) -> Option<String> {
        let is_range = matches!(parameter.domain, crate::Domain::Between(..));
        if parameter.domain.contains(value) || (is_range && value.is_null()) {
            return None;
        }
        let declares =
            |line: &&String| crate::parse::parameter_declared(line).is_some_and(|name| name == parameter.name);
        crate::parse::parameter_admitting(
            self.allow.lines.iter().find(declares)?,
            &value.to_sql(parameter.ty),
            is_range,
        )
    }

    /// Whether `ALL` or a `SET *` is among its lines for this table.
    pub fn has_wholesale_line(&self, table: &str) -> bool {
        let mut lines = self.allow.classes.iter().filter(|line| line.table.text == table);
        self.allow.all || lines.any(|line| matches!(line.action, ActionLine::UpdateAll))
    }

    /// Whether one of those allows a change, and no line names it. One with a scope or a domain does not, since they lift its limits.
    pub fn allows_only_wholesale(&self, table: &str, change: Named) -> bool {
        let is_wholesale = if let Named::Column(_) = change { self.has_wholesale_line(table) } else { self.allow.all };
        let mut lines = self.allow.classes.iter().filter(|line| line.table.text == table && line.scope.is_none());
        is_wholesale
            && !lines.any(|line| match (&line.action, change) {
                (ActionLine::Update(set), Named::Column(column)) => {
                    set.iter().any(|(name, domain)| name.text == column && matches!(domain, DomainLine::Any))
                }
                (ActionLine::Delete, Named::Deletion) | (ActionLine::Insert, Named::Insertion) => true,
                _ => false,
            })
    }

    /// The names in its `SCENARIO` lines, which have to give way to the lines that they need before it is bound.
    pub fn scenarios(&self) -> &[Name] {
        &self.allow.scenarios
    }

    fn definition_with(&self, lines: &[String]) -> String {
        let allow = if lines.is_empty() { String::new() } else { format!("\nALLOW (\n  {}\n)", lines.join(";\n  ")) };
        format!("CREATE CAPTURE {} AS\n{}{allow}", quote_relation(&self.name.text), self.query_text)
    }

    /// The tables that the query reads or a class names.
    pub fn relations(&self) -> BTreeSet<String> {
        let mut names = self.select.relations();
        names.extend(self.allow.classes.iter().map(|class| class.table.text.clone()));
        names
    }
}
