//! The view of the cluster's sessions, and the functions that stop them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::array::{
    ArrayRef, BooleanArray, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use arrow::compute::nullif;
use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::{ScalarUDF, Volatility};
use exact::{Code, Error};
use parking_lot::Mutex;
use session::{Role, User};
use sqlparser::ast::{Ident, ObjectNamePart, Statement, visit_relations_mut};

use super::{Query, functions};
use crate::access::DATABASE;
use crate::activity::{Activity, Signal};

pub const VIEW: &str = "pg_stat_activity";
pub const CANCEL: &str = "pg_cancel_backend";
pub const TERMINATE: &str = "pg_terminate_backend";

/// What a query has asked to be stopped. They are sent once it has run to its end.
pub type Signals = Arc<Mutex<Vec<Signal>>>;

/// Puts the schema before the view's name, as the library does for the relations that it knows.
pub fn qualify(statements: &mut Vec<Statement>) {
    let ControlFlow::<Infallible>::Continue(()) = visit_relations_mut(statements, |name| {
        if name.to_string().eq_ignore_ascii_case(VIEW) {
            name.0.insert(0, ObjectNamePart::Identifier(Ident::new("pg_catalog")));
        }
        ControlFlow::Continue(())
    });
}

/// PostgreSQL's columns, as far as they mean anything here, and then three of our own.
pub fn view(query: &Query) -> Result<RecordBatch> {
    let sessions = || query.sessions.iter();
    let text =
        |of: &dyn Fn(&Activity) -> Option<String>| Arc::new(StringArray::from_iter(sessions().map(of))) as ArrayRef;
    let integer = |of: fn(&Activity) -> Option<i32>| Arc::new(Int32Array::from_iter(sessions().map(of))) as ArrayRef;
    let bigint = |of: fn(&Activity) -> Option<i64>| Arc::new(Int64Array::from_iter(sessions().map(of))) as ArrayRef;
    let time = |of: fn(&Activity) -> Option<SystemTime>| {
        let micros = sessions().map(|session| Some(of(session)?.duration_since(UNIX_EPOCH).ok()?.as_micros() as i64));
        Arc::new(TimestampMicrosecondArray::from_iter(micros).with_timezone_utc()) as ArrayRef
    };
    // As in PostgreSQL, others' sessions show little more than their users.
    let is_hidden: BooleanArray =
        sessions().map(|session| Some(!has_say_over(&query.user, &session.status.user))).collect();
    let private = |values: ArrayRef| nullif(&values, &is_hidden);
    let shown_query = |session: &Activity| match &session.status.query {
        _ if !has_say_over(&query.user, &session.status.user) => "<insufficient privilege>".to_owned(),
        Some(running) => running.text.clone(),
        None => String::new(),
    };
    let columns = [
        ("datid", integer(|_| None)),
        ("datname", text(&|_| Some(DATABASE.to_owned()))),
        ("pid", integer(|session| Some(session.status.pid))),
        ("leader_pid", integer(|_| None)),
        ("usesysid", integer(|_| None)),
        ("usename", text(&|session| Some(session.status.user.clone()))),
        ("application_name", text(&|session| Some(session.status.application_name.clone()))),
        ("client_addr", private(text(&|session| Some(session.status.client.ip().to_string())))?),
        ("client_hostname", text(&|_| None)),
        ("client_port", private(integer(|session| Some(session.status.client.port().into())))?),
        ("backend_start", private(time(|session| Some(session.status.started_at)))?),
        ("xact_start", time(|_| None)),
        ("query_start", private(time(|session| Some(session.status.query.as_ref()?.started_at)))?),
        ("state_change", private(time(|session| Some(session.status.changed_at)))?),
        ("wait_event_type", text(&|_| None)),
        ("wait_event", text(&|_| None)),
        ("state", private(text(&|session| Some(session.status.state.to_string())))?),
        ("backend_xid", integer(|_| None)),
        ("backend_xmin", integer(|_| None)),
        ("query_id", private(bigint(|session| Some(session.status.query.as_ref()?.id as i64)))?),
        ("query", text(&|session| Some(shown_query(session)))),
        ("backend_type", text(&|_| Some("client backend".to_owned()))),
        ("node", text(&|session| Some(session.node.clone()))),
        ("memory_bytes", bigint(|session| Some(session.usage?.memory_bytes as i64))),
        ("cpu_ms", bigint(|session| Some(session.usage?.cpu_time.as_millis() as i64))),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))?)
}

/// `pg_cancel_backend` and `pg_terminate_backend`. Each gives false if there is no such session.
pub fn functions(query: &Query, signals: &Signals) -> [ScalarUDF; 2] {
    [(CANCEL, false), (TERMINATE, true)].map(|(name, ends_session)| {
        let statuses = query.sessions.iter().map(|session| &session.status);
        let owners: HashMap<_, _> = statuses.map(|status| (status.pid, status.user.clone())).collect();
        let asker = query.user.clone();
        let signals = signals.clone();
        functions::of_text(name, DataType::Boolean, Volatility::Volatile, move |pid| {
            let session = pid.parse().ok().and_then(|pid| owners.get_key_value(&pid));
            if let Some((&pid, owner)) = session {
                if !has_say_over(&asker, owner) {
                    let refusal =
                        Error::new(Code::NOT_PERMITTED, "only an administrator can stop another user's session");
                    return Err(DataFusionError::External(refusal.into()));
                }
                signals.lock().push(Signal { pid, user: owner.clone(), ends_session });
            }
            Ok(Some(session.is_some().to_string()))
        })
    })
}

fn has_say_over(user: &User, owner: &str) -> bool {
    user.role == Role::Administrator || user.name == owner
}
