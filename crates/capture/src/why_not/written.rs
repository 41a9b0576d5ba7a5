//! Checking relaxed SQL before it is returned.

use std::cmp::Ordering;

use algebra::Plan;
use dataflow::{Executor, statistics};
use exact::{Code, Dates, Error, Expr, Result, Value};
use futures::TryStreamExt;
use itertools::Itertools;
use language::tokens::name_behind_alias;
use language::{
    AsStored, Binder, Choices, Command, CreateCapture, Field, Mention, OperatorKind, Query, Relations, Rewritten, Role,
    Statement, quote_with_schema, without_definitions,
};
use statement::Call;
use tables::{CapturedTables, Found, Reader};
use whynot::{Outline, Relaxations, Set};

use crate::ask::Asked;
use crate::data_error::unless_about_data;
use crate::meaning::plain_form;
use crate::stored::Capture;

/// Whether each limit has a position of its own, as it may not in a capture of version 0.2.
pub(super) fn tells_limits_apart(relaxations: &Relaxations) -> bool {
    let limits = relaxations.operators().iter().filter(|operator| operator.kind == OperatorKind::Limit);
    limits.map(|limit| limit.position).all_unique()
}

/// Relaxed SQL that has been checked over the captured tables, as the asker's session has to write it now.
pub(super) async fn for_today(call: &Call, capture: &Found, sql: String) -> Result<String> {
    let setting = setting_for(call, capture, &sql)?;
    let sql = with_names_of_today(call, capture, sql).await?;
    let mut sql = with_plain_calls(call, capture, sql).await;
    if call.transaction.search_path(&call.settings.search_path(&call.user.name)).await?.is_some() {
        let mut whole = vec![];
        for mention in Mention::with_calls_in(&sql)?.into_iter().filter(|mention| mention.is_bare) {
            if mention.role != Role::Called || !call.transaction.functions_named(&mention.name).await?.is_empty() {
                whole.push((mention.clone(), quote_with_schema(&mention.name)));
            }
        }
        sql = Rewritten::new(&sql, whole).text;
    }
    Ok(setting + &sql)
}

/// The query without its functions' definitions, if it is bound to the same plan with today's.
async fn with_plain_calls(call: &Call, capture: &Found, sql: String) -> String {
    let (plain, dates) = (without_definitions(sql.clone()), dates_of(capture));
    if plain == sql {
        return sql;
    }
    let comparing = async {
        let today = call.transaction.write_out(&plain, Reader::nobody(dates)).await?.text.text;
        // Both have the names of today, so a name that has passed to another table or column makes another plan.
        let mut tables = Capture::of(&capture.entry)?.expect("it is a capture").declaration.tables.clone();
        for name in &Statement::parse(&sql)?.relations() | &Statement::parse(&today)?.relations() {
            tables.extend(call.transaction.find(&name).await?.map(|found| (name, found.entry.table.clone())));
        }
        let form = |text: &str| bound(&tables, text, dates).map(|query| (plain_form(query.plan), query.fields));
        if form(&sql)? != form(&today)? {
            return Ok(None);
        }
        let (mut callees, choices) = (call.transaction.callees(&plain, None).await?, Choices::default());
        if !callees.are_settled() {
            let tried = call.transaction.write_out(&callees.with_stubs(), Reader::nobody(dates)).await?.text.text;
            _ = bound_by(Binder::new(&tables, &[]).with_dates(dates).noting(Some(&choices)), &tried);
            callees.keep(&choices);
        }
        Result::<_>::Ok(Some(callees.text()))
    };
    // Whatever keeps today's from being told, the captured ones are right.
    Box::pin(comparing).await.ok().flatten().unwrap_or(sql)
}

/// What has to come before the capture's query, if that would mean something else in the asker's time zone.
fn setting_for(call: &Call, capture: &Found, sql: &str) -> Result<String> {
    let (own, tables) = (dates_of(capture), &Capture::of(&capture.entry)?.expect("it is a capture").declaration.tables);
    let plan = |zone| bound(tables, sql, Dates { zone, ..own }).map(|query| query.plan).ok();
    let is_the_same = own.zone == call.dates.zone || plan(own.zone).is_some_and(|it| Some(it) == plan(call.dates.zone));
    Ok(if is_the_same { String::new() } else { format!("SET LOCAL TIME ZONE '{}'; ", own.zone) })
}

fn dates_of(capture: &Found) -> Dates {
    capture.entry.origin().expect("it is a capture").dates
}

async fn with_names_of_today(call: &Call, capture: &Found, sql: String) -> Result<String> {
    let captured = &Capture::of(&capture.entry)?.expect("it is a capture").declaration.tables;
    // A lost column's type is not known, and may have to fit another's.
    let nulls = ["NULL", "NULL::integer", "NULL::date", "NULL::boolean", "NULL::interval", "NULL::time", "NULL::uuid"];
    let plain = nulls
        .into_iter()
        .map_while(|null| AsStored::spelled_out_in(&sql, null))
        .find(|plain| bound(captured, plain, dates_of(capture)).is_ok());
    let sql = plain.unwrap_or(sql);
    let tables = CapturedTables::of(&call.transaction, &capture.entry).await?;
    if tables.are_as_captured() {
        return Ok(sql);
    }
    let sql = tables.query_of_today(&sql)?;
    if !language::identifiers(&sql).iter().any(|name| name_behind_alias(name).is_some()) {
        return Ok(sql);
    }
    // PostgreSQL knows no schema before an alias's columns. Printing the query as it is bound writes the alias there.
    let mut today = captured.clone();
    today.extend(tables.today().map(|table| (table.name.clone(), table.clone())));
    let printed = || {
        let create = CreateCapture::parse(&format!("CREATE CAPTURE c AS {sql} ALLOW (WHY NOT)"))?;
        Binder::new(&today, &[])
            .with_dates(dates_of(capture))
            .capture(&create)?
            .why_not
            .expect("it is allowed")
            .source
            .relaxed(&[], &[], &[])
    };
    // It cannot be bound if a column has been dropped, and then tells that to whoever runs it.
    Ok(printed().unwrap_or(sql))
}

fn bound(tables: &dyn Relations, sql: &str, dates: Dates) -> Result<Query> {
    bound_by(Binder::new(tables, &[]).with_dates(dates), sql)
}

fn bound_by(mut binder: Binder, sql: &str) -> Result<Query> {
    match Statement::parse(sql)?.command {
        Command::Select { select, .. } => binder.query(&select),
        _ => Err(Error::internal("it is no query")),
    }
}

fn compare(row: &[Value], other: &[Value]) -> Ordering {
    row.iter().zip(other).fold(Ordering::Equal, |so_far, (own, other)| so_far.then_with(|| own.compare(other)))
}

/// What the relaxed SQL of one question is held to.
pub(super) struct Searched<'a> {
    pub call: &'a Call,
    pub asked: &'a Asked<'a>,
    pub relaxations: &'a Relaxations,
    /// The relaxable query, as it is bound.
    pub plan: &'a Plan,
    /// The parameters' values in the scenario.
    pub values: &'a [Value],
    pub question: &'a Expr,
    /// Whether the SQL may take tied rows in another order than that plan.
    pub may_order_otherwise: bool,
}

impl Searched<'_> {
    /// Fails unless the SQL is a query over the capture's tables that has the capture's columns, and binds to the plan
    /// with `set` relaxed. Where their outlines or their orders leave that in doubt, it is run, and must give a row that
    /// was asked for. If it lacks the `row` that the search has found, one of its own takes that one's place.
    pub async fn check(&self, sql: &str, set: Set, row: &mut Vec<Value>) -> Result<()> {
        let described = |fields: &[Field]| fields.iter().map(|it| (it.name.clone(), it.ty.name())).collect_vec();
        let fault = match bound(&self.asked.capture.declaration.tables, sql, dates_of(self.asked.found)) {
            Ok(Query { fields, .. }) if described(&fields) != described(&self.asked.capture.fields) => {
                "it has other columns".to_owned()
            }
            Ok(Query { plan, .. }) => {
                let searched = unless_about_data(self.with_values(set))?;
                let is_alike = searched.is_none_or(|searched| Outline::of(searched) == Outline::of(plan.clone()));
                if (is_alike && !self.may_order_otherwise) || self.may_give_a_row(plan, row).await? {
                    return Ok(());
                }
                "it is not the query that was searched, and lacks the row".to_owned()
            }
            // Whether a constant is computed depends on the plan, and the search has run one that gives the row.
            Err(error) if error.code.is_about_data() => return Ok(()),
            Err(error) if error.code.as_str().starts_with(['0', '4']) => error.message,
            Err(trouble) => return Err(Error { position: None, ..trouble }),
        };
        Err(Error::unsupported("explaining a row whose relaxed query cannot be written")
            .with_hint(format!("It would be this, but {fault}: {sql}")))
    }

    /// The plan with the set relaxed, and the scenario's values for its parameters.
    fn with_values(&self, set: Set) -> Result<Plan> {
        self.relaxations.relax(self.plan, set)?.rewrite(&mut |mut node| {
            for expr in node.exprs_mut() {
                expr.replace(&mut |part| match part {
                    Expr::Parameter(place, ty) => Some(Expr::Literal(self.values[*place].clone(), *ty)),
                    _ => None,
                });
                *expr = expr.clone().simplify()?;
            }
            // The binder drops what stands beside a conjunct that is never true.
            if let Plan::Filter { conditions, .. } = &mut node
                && conditions.contains(&false.into())
            {
                *conditions = vec![false.into()];
            }
            Ok(node)
        })
    }

    /// Whether the plan has a row that was asked for, or nothing can be told: its tables are gone, or it fails on them.
    /// `row` becomes the least of those rows, unless it is one of them.
    async fn may_give_a_row(&self, plan: Plan, row: &mut Vec<Value>) -> Result<bool> {
        let database = &self.asked.database;
        let has_row = async {
            let inputs = database.inputs(&plan).await?;
            let plan = Relaxations::asked_for(plan, self.question, |rows, condition| rows.filter(vec![condition]));
            let plan = algebra::optimize(database.edited(plan), &statistics(&inputs))?;
            let mut batches = self.call.dataflow.run_or_gather(plan, inputs, Executor::Tables).await?.batches;
            let mut least = None;
            while let Some(batch) = batches.try_next().await? {
                for at in 0..batch.rows {
                    let given = batch.columns.iter().map(|column| column.value(at)).collect_vec();
                    if given == *row {
                        return Result::<bool>::Ok(true);
                    }
                    least = least.into_iter().chain([given]).min_by(|a, b| compare(a, b));
                }
            }
            Ok(least.map(|least| *row = least).is_some())
        };
        match has_row.await {
            Err(error)
                if [Code::UNDECLARED, Code::NOT_PERMITTED].contains(&error.code) || error.code.may_depend_on_rows() =>
            {
                Ok(true)
            }
            outcome => outcome,
        }
    }
}
