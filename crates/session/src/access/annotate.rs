//! `GRANT`, `REVOKE`, changes of owner, and `COMMENT ON`. Each puts entries into its transaction, like any other write.

use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Annotate, Granted, Name, Object, PUBLIC, Privilege, PrivilegeChange, is_temporary};
use statement::{Call, PREDEFINED_ROLES, Role, User};
use tables::{Entry, Grant, Grants, Kind, Need, Right, RoleRef, schema_entry, schema_entry_of, unknown};

use crate::outcome::Outcome;

/// In `REASSIGN OWNED`, it stands for all roles that have been dropped.
const DROPPED_ROLES: &str = "pg_dropped";
const COMMENT_BYTES_MAX: usize = 16 << 10;
const BAD_GRANT: Code = Code::new(b"0LP01");

pub(crate) async fn annotate(call: &Call, annotate: &Annotate) -> Result<Outcome> {
    let tag = match annotate {
        Annotate::Privileges(change) => {
            change_privileges(call, change).await?;
            match change.on {
                Granted::FutureIn { .. } => "ALTER DEFAULT PRIVILEGES".to_owned(),
                _ => if change.is_revoke { "REVOKE" } else { "GRANT" }.to_owned(),
            }
        }
        Annotate::Owner { object, to } => {
            let (entry, owner) = (owned(call, &find(call, object).await?).await?, role_to_act_as(call, to).await?);
            put_annotated(call, entry.given_to(owner));
            format!("ALTER {}", object.kind.to_string().to_uppercase())
        }
        Annotate::Reassign { from, to } => reassign(call, from, to).await.map(|()| "REASSIGN OWNED".to_owned())?,
        Annotate::Comment { object, column, text } => {
            let mut entry = owned(call, &find(call, object).await?).await?;
            if text.as_ref().is_some_and(|text| text.len() > COMMENT_BYTES_MAX) {
                let message = format!("a comment can have {} KiB", COMMENT_BYTES_MAX >> 10);
                return Err(Error::new(Code::LIMIT_EXCEEDED, message));
            }
            match column {
                Some(column) => entry.comment_on_column(entry.table.position(column)?, text.clone()),
                None => entry.annotations.comment.clone_from(text),
            }
            put_annotated(call, entry);
            "COMMENT".to_owned()
        }
    };
    Ok(Outcome::Done(tag))
}

fn put_annotated(call: &Call, mut entry: Entry) {
    entry.annotations.revision += 1;
    call.transaction.put(entry, vec![]);
}

/// What the statement names, if the user may name it.
async fn find(call: &Call, object: &Object) -> Result<Arc<Entry>> {
    let entry = look_up(call, object).await?;
    call.require_schema_of(&entry).await.map(|()| entry)
}

async fn look_up(call: &Call, Object { kind, name }: &Object) -> Result<Arc<Entry>> {
    if *kind == Kind::Schema
        && !name.text.contains('.')
        && let Some(schema) = call.transaction.schema_of(&schema_entry(&name.text)).await?
    {
        return Ok(schema);
    }
    let whole = if *kind == Kind::Function { &call.transaction.function_meant(name).await? } else { &name.text };
    match (*kind, call.transaction.find(whole).await?.map(|found| found.entry)) {
        // A named scenario shows as a schema.
        (Kind::Schema, Some(entry)) if entry.kind() == Kind::Scenario => Ok(entry),
        (Kind::Schema, _) | (_, None) => Err(unknown(*kind, name)),
        (Kind::Table, Some(entry)) if entry.kind() != Kind::Schema => Ok(entry),
        (kind, Some(entry)) => entry.expect(kind).map(|()| entry).map_err(|error| error.at(name.position)),
    }
}

/// A copy to change, if the user owns the entry.
async fn owned(call: &Call, entry: &Arc<Entry>) -> Result<Entry> {
    call.require(&call.user, None, entry).await.map(|()| Entry::clone(entry))
}

/// A role that exists.
async fn role(call: &Call, name: &Name) -> Result<User> {
    match name.text.as_str() {
        "current_user" | "current_role" => Ok(User::clone(&call.user)),
        _ => call.authority.get(name).await,
    }
}

/// A view reads with its owner's rights, so nobody can give anything to a role whose rights they lack.
pub(crate) async fn role_to_act_as(call: &Call, name: &Name) -> Result<RoleRef> {
    let role = role(call, name).await?.reference();
    if PREDEFINED_ROLES.contains(&role.name.as_str()) {
        return Err(Error::unsupported("a predefined role as an owner").at(name.position));
    } else if !call.user.can_act_as(&role) {
        return Err(Error::new(Code::NOT_PERMITTED, format!("must be member of role \"{role}\"")).at(name.position));
    }
    Ok(acting_as(call, role))
}

fn acting_as(call: &Call, role: RoleRef) -> RoleRef {
    call.clearance.add(Need { role: call.user.reference(), right: Right::ActAs(role.clone()) });
    role
}

async fn reassign(call: &Call, from: &[Name], to: &Name) -> Result<()> {
    let (to, mut roles) = (role_to_act_as(call, to).await?, vec![]);
    for name in from {
        roles.push(if name.text == DROPPED_ROLES { None } else { Some(role_to_act_as(call, name).await?) });
    }
    for entry in call.transaction.entries().await? {
        let owner = call.authority.now(&entry.owner).await?.map(|owner| owner.reference());
        if roles.contains(&owner) && !is_temporary(&entry.table.name) {
            put_annotated(call, owned(call, &entry).await?.given_to(to.clone()));
        }
    }
    Ok(())
}

async fn change_privileges(call: &Call, change: &PrivilegeChange) -> Result<()> {
    let mut grantees = vec![];
    for name in &change.grantees {
        grantees.push(if name.text == PUBLIC { None } else { Some(role(call, name).await?) });
    }
    if change.grant_option && !change.is_revoke && grantees.contains(&None) {
        return Err(Error::new(BAD_GRANT, "grant options can only be granted to roles"));
    }
    let (mut granting, mut entries) = (Granting { call, change, grantees, grants_some: false }, vec![]);
    let schema = |name: &Name| Object { kind: Kind::Schema, name: name.clone() };
    match &change.on {
        Granted::Objects(objects) => {
            for object in objects {
                entries.push(find(call, object).await?);
            }
        }
        Granted::AllIn { kind, schemas } => {
            for name in schemas {
                let schema = find(call, &schema(name)).await?;
                call.require(&call.user, Some(Privilege::Usage), &schema).await?;
                for entry in call.transaction.entries().await? {
                    let is_meant = entry.kind() == *kind
                        || (*kind == Kind::Table && matches!(entry.kind(), Kind::View | Kind::Capture));
                    if is_meant && schema_entry_of(&entry.table.name) == schema.table.name {
                        entries.push(entry);
                    }
                }
            }
        }
        Granted::FutureIn { creator, schemas } => {
            let creator = match creator {
                Some(name) => role_to_act_as(call, name).await?,
                None => call.user.reference(),
            };
            for name in schemas {
                granting.on_future(&find(call, &schema(name)).await?, &creator).await?;
            }
        }
    }
    for entry in entries.iter().filter(|_| !change.is_revoke) {
        let is_passed_on = |privilege| granting.roles(entry).iter().any(|role| may_pass_on(entry, role, privilege));
        granting.grants_some |= granting.privileges(entry.kind())?.into_iter().any(is_passed_on);
    }
    for entry in &entries {
        granting.on(entry).await?;
    }
    Ok(())
}

/// One `GRANT` or `REVOKE`, whose roles have been found.
struct Granting<'a> {
    call: &'a Call,
    change: &'a PrivilegeChange,
    /// Absent for `PUBLIC`.
    grantees: Vec<Option<User>>,
    /// Whether it is a `GRANT` of which the user may pass on anything. The rest is then left out, as in PostgreSQL.
    grants_some: bool,
}

fn may_pass_on(entry: &Entry, role: &RoleRef, privilege: Privilege) -> bool {
    let is_option = |it: &Grant| it.is_grantable && it.privilege == privilege && it.grantee.as_ref() == Some(role);
    *role == entry.owner || entry.annotations.grants.0.iter().any(is_option)
}

impl Granting<'_> {
    async fn on(&self, old: &Arc<Entry>) -> Result<()> {
        let grantors = self.grantors(old, self.privileges(old.kind())?).await?;
        if grantors.is_empty() {
            return Ok(());
        }
        let mut entry = Entry::clone(old);
        let grants = &mut entry.annotations.grants;
        self.forget_dropped_roles(grants).await?;
        // Format 2 kept the grantor of what an owner had passed on before she was that.
        grants.absorb_into_owner(&old.owner);
        for (privilege, grantor) in grantors {
            self.check_no_circle(grants, privilege, grantor.as_ref())?;
            self.apply(grants, privilege, grantor);
        }
        if grants.remove_abandoned() && !self.change.cascade {
            return Err(Error::new(Code::new(b"2BP01"), "dependent privileges exist")
                .with_hint("Use CASCADE to revoke them too."));
        }
        // A statement by itself has read the newest grants. A block may have missed the one that it means to revoke.
        if !entry.is_annotated_as(old) || !self.call.is_autocommit {
            put_annotated(self.call, entry);
        }
        self.warn_of_joins(old).await
    }

    async fn forget_dropped_roles(&self, grants: &mut Grants) -> Result<()> {
        for role in Vec::from_iter(grants.0.iter().filter_map(|grant| grant.grantee.clone())) {
            if self.call.authority.now(&role).await?.is_none() {
                grants.forget(Some(&role));
            }
        }
        Ok(())
    }

    /// Tells whoever grants a capture what that gives away of tables that the grantees may not read.
    async fn warn_of_joins(&self, entry: &Entry) -> Result<()> {
        let warnings = if self.change.is_revoke { vec![] } else { capture::exposure::warnings(entry)? };
        for grantee in &self.grantees {
            let asking = self.call.asking_for(grantee.clone().unwrap_or_else(|| User::new(PUBLIC, Role::Analyst)));
            for (table, warning) in &warnings {
                if !asking.may_tell_of_rows(entry, table).await {
                    self.call.notice(format!("{} may not read {table}, {warning}", asking.user.name));
                }
            }
        }
        Ok(())
    }

    async fn on_future(&self, schema: &Arc<Entry>, creator: &RoleRef) -> Result<()> {
        schema.expect(Kind::Schema)?;
        self.call.require(&self.call.user, Some(Privilege::Create), schema).await?;
        let mut schema = Entry::clone(schema);
        let defaults = &mut schema.annotations.default_grants;
        let mut grants = defaults.extract_if(.., |(role, _)| role == creator).next().map(|it| it.1).unwrap_or_default();
        self.forget_dropped_roles(&mut grants).await?;
        self.privileges(Kind::Table)?.into_iter().for_each(|privilege| self.apply(&mut grants, privilege, None));
        defaults.push((creator.clone(), grants));
        put_annotated(self.call, schema);
        Ok(())
    }

    /// A grant option cannot be given to a role through which its grantor has it.
    fn check_no_circle(&self, grants: &Grants, privilege: Privilege, grantor: Option<&RoleRef>) -> Result<()> {
        let passes_option = self.change.grant_option && !self.change.is_revoke && grantor.is_some();
        for grantee in self.grantees.iter().flatten().filter(|_| passes_option) {
            let mut others = grants.clone();
            others.0.retain(|grant| grant.grantee != Some(grantee.reference()));
            others.remove_abandoned();
            if !others.0.iter().any(|it| it.is_grantable && it.privilege == privilege && it.grantee.as_ref() == grantor)
            {
                return Err(Error::new(BAD_GRANT, "grant options cannot be granted back to your own grantor"));
            }
        }
        Ok(())
    }

    fn apply(&self, grants: &mut Grants, privilege: Privilege, grantor: Option<RoleRef>) {
        for grantee in self.grantees.iter().map(|grantee| grantee.as_ref().map(User::reference)) {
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
                _ => return Err(Error::new(BAD_GRANT, format!("invalid privilege type {privilege} for {kind}"))),
            }
        }
        Ok(privileges)
    }

    /// Those on whose options the user may act.
    fn roles(&self, entry: &Entry) -> Vec<RoleRef> {
        let Call { user, .. } = self.call;
        match user.is_administrator() || is_temporary(&entry.table.name) {
            true => vec![entry.owner.clone()],
            false => [&[user.reference()], &user.groups[..]].concat(),
        }
    }

    /// Each privilege with the role whose grant option the user acts on, which is absent for the owner. As in PostgreSQL, that is
    /// the first of their roles among those with the most options, and `ALL` means all that it may pass on.
    async fn grantors(
        &self,
        entry: &Arc<Entry>,
        mut wanted: Vec<Privilege>,
    ) -> Result<Vec<(Privilege, Option<RoleRef>)>> {
        let Call { user, .. } = self.call;
        let may_pass_on = |role: &RoleRef, privilege| may_pass_on(entry, role, privilege);
        let mut roles = self.roles(entry);
        roles.sort_by_key(|role| wanted.iter().filter(|privilege| !may_pass_on(role, **privilege)).count());
        if self.change.privileges.is_empty() && wanted.iter().any(|privilege| may_pass_on(&roles[0], *privilege)) {
            wanted.retain(|privilege| may_pass_on(&roles[0], *privilege));
        }
        let mut grantors = vec![];
        for privilege in wanted {
            let role = roles.iter().find(|role| may_pass_on(role, privilege));
            if role.is_none() && self.grants_some && user.may_see(entry) {
                let name = entry.table.name.trim_end_matches('.');
                self.call.notice(format!("{privilege} was not granted on \"{name}\", for lack of the grant option"));
                continue;
            }
            let role = role.filter(|role| **role != entry.owner);
            if role.is_none() {
                self.call.require(user, None, entry).await?;
            }
            grantors.push((privilege, role.map(|role| acting_as(self.call, role.clone()))));
        }
        Ok(grantors)
    }
}
