//! `CREATE FUNCTION`.

use exact::{Code, Error, Result};
use language::{
    Command, CreateFunction, Mention, Privilege, Signature, Statement, Table, is_built_in, is_hidden_by_built_in,
    is_temporary,
};
use statement::Call;
use tables::{Body, Calls, Entry, Grant, Kind, Transaction, View};

use crate::names::Resolver;
use crate::outcome::Outcome;
use crate::resolve::without_position;
use crate::{access, trial};

pub(crate) async fn create(call: &Call, resolver: Resolver<'_>, create: &CreateFunction) -> Result<Outcome> {
    let CreateFunction { name, signature, .. } = create;
    let identity = signature.identity(&name.text);
    let old_identity = call.transaction.identity_meant(&identity).await?;
    let old = call.transaction.find(&old_identity).await?.map(|found| found.entry);
    if is_built_in(&name.text) || (old.is_none() && is_hidden_by_built_in(&name.text)) {
        let bare = name.text.rsplit('.').next().unwrap_or_default();
        let refusal = Error::unsupported(format_args!("a function with the name of the built-in {bare}"));
        return Err(refusal.with_hint("Choose another name.").at(name.position));
    }
    let mut entry = Entry::new(call.user.reference(), Table::of_fields(&identity, &[]), vec![], Body::Schema);
    match &old {
        Some(old) if create.or_replace => {
            call.user.check_may_remove(old, Kind::Function)?;
            check_replaces(signature, old.signature().expect("it is a function"))?;
        }
        Some(_) => return Err(Error::new(Code::new(b"42723"), format!("function {old_identity} already exists"))),
        None => {
            entry.annotations = Box::pin(call.admit_new(Kind::Function, &identity)).await?;
            let to_all = Grant { grantee: None, privilege: Privilege::Execute, grantor: None, is_grantable: false };
            entry.annotations.grants.add(to_all);
        }
    }
    let resolver = Resolver { scenario: None, ..resolver };
    let mut text = stored_text(call, resolver, create).await.map_err(without_position)?;
    text.inputs.retain(|input| input.name != old_identity);
    entry.body = Body::Function(signature.clone(), text);
    let entry = match old {
        Some(old) => entry.succeeding(&old),
        None => entry,
    };
    // It is checked where it stands already, so as to tell whether it calls itself.
    let with_it = call.transaction.frozen().await?;
    let put_in = |transaction: &Transaction| {
        if old_identity != identity {
            transaction.remove(&old_identity);
        }
        transaction.put(entry.clone(), vec![]);
    };
    put_in(&with_it);
    check(call, Resolver { transaction: &with_it, ..resolver }, &create.query_text).await.map_err(without_position)?;
    put_in(&call.transaction);
    Ok(Outcome::Done("CREATE FUNCTION".into()))
}

/// Its definition with the schemas that its names have now.
async fn stored_text(call: &Call, resolver: Resolver<'_>, create: &CreateFunction) -> Result<View> {
    let statement = Statement::parse(&create.query_text)?;
    let query = resolver.resolve(&statement, 0).await?.0.qualified.text.clone();
    if is_temporary(&create.name.text) || Mention::all_in(&query)?.iter().any(|mention| is_temporary(&mention.name)) {
        return Err(Error::unsupported("a function that is temporary, or reads what is"));
    }
    let mut callees = call.transaction.callees(&query, None).await?;
    if create.signature.is_quoted {
        callees.leave_open(language::split_at_defaults(&query)?.0.chars().count());
    }
    let callees = trial::settled(resolver, callees).await?;
    let calls = Calls { makers: call.makers(&query).await?, ..Calls::default() };
    let text = call.transaction.view_of(&callees, calls).await?;
    let inputs = if create.signature.is_quoted { callees.bindings() } else { text.inputs };
    Ok(View { inputs, asked: vec![], dates: call.dates, is_written: true, ..text })
}

async fn check(call: &Call, resolver: Resolver<'_>, query: &str) -> Result<()> {
    let statement = Statement::parse(query)?;
    let (resolved, mut names) = resolver.resolve(&statement, 0).await?;
    let command = &resolved.statement().command;
    access::clear(call, resolved.statement(), &names).await?;
    Box::pin(crate::questions::describe(resolver, resolved.statement(), &mut names, &[], 0)).await?;
    let Command::Select { select, .. } = command else { unreachable!("it is a query") };
    resolver.binder(&names.scope, &[]).fields(select).map(drop)
}

/// Whatever calls the old one must be able to call the new one.
fn check_replaces(new: &Signature, old: &Signature) -> Result<()> {
    let renamed =
        old.parameters.iter().zip(&new.parameters).find(|(old, new)| old.name.is_some() && old.name != new.name);
    let message = match renamed.and_then(|(old, _)| old.name.as_ref()) {
        _ if new.returns != old.returns || (old.tells_varchars() && new.result() != old.result()) => {
            "cannot change return type of existing function".to_owned()
        }
        Some(name) => format!("cannot change name of input parameter \"{name}\""),
        None if new.defaults() < old.defaults() => "cannot remove parameter defaults from existing function".to_owned(),
        None => return Ok(()),
    };
    Err(Error::new(Code::new(b"42P13"), message).with_hint("Send DROP FUNCTION first."))
}
