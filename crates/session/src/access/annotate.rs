//! `GRANT`, `REVOKE`, changes of owner, and `COMMENT ON`. Each puts entries into its transaction, like any other write.

use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Annotate, Granted, Name, Object, PUBLIC, Privilege, PrivilegeChange, is_temporary};
use statement::{Allowance, Call, PREDEFINED_ROLES, User};
use tables::{Entry, Grant, Grants, Kind, Transaction, require_upgrade, schema_entry, unknown};

use crate::outcome::Outcome;

/// Owns what a dropped role has left. No role can have this name, so its views read nothing that is not public.
const DROPPED_ROLE: &str = "pg_dropped";
const COMMENT_BYTES_MAX: usize = 16 << 10;

pub(crate) async fn annotate(call: &Call, annotate: &Annotate) -> Result<Outcome> {
    require_upgrade(&call.dataflow.cluster, "a grant, an owner, a comment or a schedule")?;
    let tag = match annotate {
        Annotate::Privileges(change) => {
            change_privileges(call, change).await?;
            match change.on {
                Granted::FutureIn { .. } => "ALTER DEFAULT PRIVILEGES".to_owned(),
                _ => if change.is_revoke { "REVOKE" } else { "GRANT" }.to_owned(),
            }
        }
        Annotate::Owner { object, to } => {
            give(call, &*find(call, object).await?, &role_to_act_as(call, to).await?).await?;
            format!("ALTER {}", object.kind.to_string().to_uppercase())
        }
        Annotate::Reassign { from, to } => {
            let to = role_to_act_as(call, to).await?;
            let entries = call.transaction.entries().await?;
            let owned = entries.iter().filter(|entry| from.iter().any(|role| role.text == entry.owner));
            for entry in owned.filter(|entry| !is_temporary(&entry.table.name)).collect::<Vec<_>>() {
                give(call, entry, &to).await?;
            }
            "REASSIGN OWNED".to_owned()
        }
        Annotate::Refreshing { capture, period } => {
            let mut capture = Arc::unwrap_or_clone(find(call, capture).await?);
            call.user.check_owns(&capture, Kind::Capture)?;
            capture.annotations.refresh_period = *period;
            call.transaction.put(capture, vec![]);
            "ALTER CAPTURE".to_owned()
        }
        Annotate::Comment { object, column, text } => {
            comment(call, &*find(call, object).await?, column.as_ref(), text.clone())?;
            "COMMENT".to_owned()
        }
    };
    Ok(Outcome::Done(tag))
}

/// Takes a role out of every entry, so that a later role of the same name inherits nothing.
pub(crate) async fn forget_role(transaction: &Transaction, role: &str) -> Result<()> {
    for old in transaction.entries().await?.iter().filter(|entry| !is_temporary(&entry.table.name)) {
        let mut annotations = old.annotations.clone();
        annotations.grants.forget(role);
        annotations.default_grants.remove(role);
        annotations.default_grants.values_mut().for_each(|grants| grants.forget(role));
        if old.owner == role || annotations != old.annotations {
            let owner = if old.owner == role { DROPPED_ROLE } else { &old.owner }.to_owned();
            transaction.put(Entry { owner, annotations, ..Entry::clone(old) }, vec![]);
        }
    }
    Ok(())
}

async fn find(call: &Call, Object { kind, name }: &Object) -> Result<Arc<Entry>> {
    let schema = match kind {
        Kind::Schema => call.transaction.schema_of(&schema_entry(&name.text)).await?,
        _ => None,
    };
    let entry = match schema {
        Some(schema) => Some(schema),
        None => call.transaction.find(&name.text).await?.map(|found| found.entry),
    };
    match (*kind, entry) {
        // A named scenario shows as a schema.
        (Kind::Schema, Some(entry)) if matches!(entry.kind(), Kind::Schema | Kind::Scenario) => Ok(entry),
        (Kind::Schema, _) | (_, None) => Err(unknown(*kind, name)),
        (Kind::Table, Some(entry)) if entry.kind() != Kind::Schema => Ok(entry),
        (kind, Some(entry)) => entry.expect(kind).map(|()| entry).map_err(|error| error.at(name.position)),
    }
}

/// A role that exists.
pub(crate) async fn role(call: &Call, name: &Name) -> Result<User> {
    match name.text.as_str() {
        "current_user" | "current_role" => Ok(User::clone(&call.user)),
        other => User::get(&call.dataflow.cluster, other).await.map_err(|error| error.at(name.position)),
    }
}

/// A view reads with its owner's rights, so nobody can give anything to a role whose rights they lack.
pub(crate) async fn role_to_act_as(call: &Call, name: &Name) -> Result<String> {
    let role = role(call, name).await?;
    if PREDEFINED_ROLES.contains(&role.name.as_str()) {
        return Err(Error::unsupported("a predefined role as an owner").at(name.position));
    } else if call.user.can_act_as(&role.name) {
        return Ok(role.name);
    }
    Err(Error::new(Code::NOT_PERMITTED, format!("must be member of role \"{}\"", role.name)).at(name.position))
}

async fn give(call: &Call, entry: &Entry, owner: &str) -> Result<()> {
    call.user.check_owns(entry, entry.kind())?;
    if owner != entry.owner {
        let bytes = entry.version().map_or(0, |_| entry.relations[0].bytes());
        Allowance::check_has_room(call, owner, bytes).await?;
    }
    call.transaction.put(Entry { owner: owner.to_owned(), ..entry.clone() }, vec![]);
    Ok(())
}

fn comment(call: &Call, entry: &Entry, column: Option<&Name>, text: Option<String>) -> Result<()> {
    call.user.check_owns(entry, entry.kind())?;
    if text.as_ref().is_some_and(|text| text.len() > COMMENT_BYTES_MAX) {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a comment can have {} KiB", COMMENT_BYTES_MAX >> 10)));
    }
    let mut entry = entry.clone();
    if let Some(column) = column {
        entry.table.position(column)?;
        entry.annotations.column_comments.remove(&column.text);
        entry.annotations.column_comments.extend(text.map(|text| (column.text.clone(), text)));
    } else {
        entry.annotations.comment = text;
    }
    call.transaction.put(entry, vec![]);
    Ok(())
}

async fn change_privileges(call: &Call, change: &PrivilegeChange) -> Result<()> {
    let mut grantees = vec![];
    for name in &change.grantees {
        grantees.push(if name.text == PUBLIC { PUBLIC.to_owned() } else { role(call, name).await?.name });
    }
    if change.grant_option && !change.is_revoke && grantees.iter().any(|grantee| grantee == PUBLIC) {
        return Err(Error::new(Code::new(b"0LP01"), "grant options can only be granted to roles"));
    }
    let granting = Granting { call, change, grantees };
    match &change.on {
        Granted::Objects(objects) => {
            for object in objects {
                let entry = find(call, object).await?;
                granting.on(&entry)?;
                granting.warn_of_narrow_classes(&entry).await?;
            }
        }
        Granted::AllIn { kind, schemas } => {
            for name in schemas {
                for relation in relations_in(call, name).await? {
                    if *kind == Kind::Table || relation.kind() == *kind {
                        granting.on(&relation)?;
                        granting.warn_of_narrow_classes(&relation).await?;
                    }
                }
            }
        }
        Granted::FutureIn { creator, schemas } => {
            let creator = match creator {
                Some(name) => role_to_act_as(call, name).await?,
                None => call.user.name.clone(),
            };
            for name in schemas {
                granting
                    .on_future(&*find(call, &Object { kind: Kind::Schema, name: name.clone() }).await?, &creator)?;
            }
        }
    }
    Ok(())
}

async fn relations_in(call: &Call, schema: &Name) -> Result<Vec<Arc<Entry>>> {
    find(call, &Object { kind: Kind::Schema, name: schema.clone() }).await?;
    let mut entries = call.transaction.entries().await?;
    entries.retain(|entry| !matches!(entry.kind(), Kind::Schema | Kind::Scenario));
    entries.retain(|entry| entry.table.name.split_once('.').map_or("public", |(own, _)| own) == schema.text);
    Ok(entries)
}

/// One `GRANT` or `REVOKE`, whose roles have been found.
struct Granting<'a> {
    call: &'a Call,
    change: &'a PrivilegeChange,
    grantees: Vec<String>,
}

impl Granting<'_> {
    fn on(&self, old: &Entry) -> Result<()> {
        let mut grants = old.annotations.grants.clone();
        for privilege in self.privileges(old.kind())? {
            self.apply(&mut grants, privilege, self.grantor(old, privilege)?);
        }
        if grants.remove_abandoned() && !self.change.cascade {
            return Err(Error::new(Code::new(b"2BP01"), "dependent privileges exist")
                .with_hint("Use CASCADE to revoke them too."));
        }
        let mut entry = old.clone();
        entry.annotations.grants = grants;
        self.call.transaction.put(entry, vec![]);
        Ok(())
    }

    /// Tells whoever grants a capture what that gives away of tables that the grantees may not read.
    async fn warn_of_narrow_classes(&self, entry: &Entry) -> Result<()> {
        let lines = if self.change.is_revoke { vec![] } else { capture::exposure::lines_that_pick_rows(entry)? };
        for grantee in &self.grantees {
            let user = User::find(&self.call.dataflow.cluster, grantee).await?.unwrap_or_else(|| User::named(grantee));
            let as_grantee = Call { user: Arc::new(user), ..self.call.clone() };
            for (table, line) in &lines {
                if !as_grantee.may_read_source(entry, table).await {
                    self.call.notice(format!(
                        "{grantee} may not read {table}, but can single out its rows through \"{line}\"; a BY of coarse columns would prevent that"
                    ));
                }
            }
        }
        Ok(())
    }

    fn on_future(&self, schema: &Entry, creator: &str) -> Result<()> {
        self.call.user.check(Privilege::Create, schema)?;
        let mut schema = schema.clone();
        let grants = schema.annotations.default_grants.entry(creator.to_owned()).or_default();
        self.privileges(Kind::Table)?.into_iter().for_each(|privilege| self.apply(grants, privilege, None));
        self.call.transaction.put(schema, vec![]);
        Ok(())
    }

    fn apply(&self, grants: &mut Grants, privilege: Privilege, grantor: Option<String>) {
        for grantee in self.grantees.iter().cloned() {
            let grant = Grant { grantee, privilege, grantor: grantor.clone(), is_grantable: self.change.grant_option };
            if self.change.is_revoke { grants.revoke(&grant) } else { grants.add(grant) }
        }
    }

    /// Those of the statement's that mean something for this kind of object.
    fn privileges(&self, kind: Kind) -> Result<Vec<Privilege>> {
        let meaningful = Privilege::all_on(kind);
        let mut privileges = if self.change.privileges.is_empty() { meaningful.to_vec() } else { vec![] };
        for privilege in &self.change.privileges {
            match (kind, privilege) {
                _ if meaningful.contains(privilege) => privileges.push(*privilege),
                (Kind::Scenario, Privilege::Select) => privileges.push(Privilege::Usage),
                // PostgreSQL takes these for any relation.
                (Kind::View | Kind::Capture, _) if Privilege::all_on(Kind::Table).contains(privilege) => {}
                _ => {
                    return Err(Error::new(
                        Code::new(b"0LP01"),
                        format!("invalid privilege type {privilege} for {kind}"),
                    ));
                }
            }
        }
        Ok(privileges)
    }

    /// The role whose grant option the user acts on. Absent if they act for the owner.
    fn grantor(&self, entry: &Entry, privilege: Privilege) -> Result<Option<String>> {
        let user = &self.call.user;
        let Err(not_owner) = user.check_owns(entry, entry.kind()) else { return Ok(None) };
        let mut options = entry.annotations.grants.iter().filter(|it| it.privilege == privilege && it.is_grantable);
        options
            .find(|option| user.has_role(&option.grantee))
            .map(|option| Some(option.grantee.clone()))
            .ok_or(not_owner)
    }
}
