//! Who has been granted what.

use exact::{Result, Type, Value};
use language::{Privilege, quote};
use statement::{PREDEFINED_ROLES, Role, User};
use tables::{Entry, Grant, RoleRef};

use super::Given;
use crate::interpreter::Row;
use crate::types::{array_of, text};

impl Given {
    /// Whether a role has any of these privileges on a relation or a schema, or is a member of another role.
    pub fn has_privilege(&self, role: i64, object: i64, privileges: &str) -> Value {
        let listing = self.listing();
        let public = (role == 0).then(|| User::new("public", Role::Analyst));
        let Some(user) = public.or_else(|| self.user_with_id(role)) else { return Value::Null };
        let relations = listing.relations.values().chain(listing.hidden.values()).map(|it| (it.id, it.entry()));
        let mut objects = relations.chain(listing.schemas.values().map(|schema| (schema.id, schema.entry.as_ref())));
        let Some((_, entry)) = objects.find(|(id, _)| *id == object) else {
            return self
                .user_with_id(object)
                .map_or(Value::Null, |it| Value::Bool(self.has_role(&user, &it, privileges)));
        };
        let has = |asked: &str| {
            let (name, passes_on) = asked.strip_suffix(" WITH GRANT OPTION").map_or((asked, false), |it| (it, true));
            let Some(entry) = entry else { return user.is_administrator() || ["SELECT", "USAGE"].contains(&asked) };
            let is_option = |it: &Grant| it.is_grantable && it.grantee.as_ref().is_some_and(|role| user.has(role));
            let mut options = entry.annotations.grants.0.iter().filter(|grant| is_option(grant));
            let privilege = Privilege::all_on(entry.kind()).iter().find(|privilege| privilege.to_string() == name);
            user.owns(entry)
                || privilege
                    .is_some_and(|it| user.may(*it, entry) && (!passes_on || options.any(|by| by.privilege == *it)))
        };
        Value::Bool(privileges.to_uppercase().split(',').map(str::trim).any(has))
    }

    fn has_role(&self, user: &User, role: &User, privileges: &str) -> bool {
        let mut own = self.around.role_named(&user.name).into_iter().flat_map(|it| &it.member_of);
        let may_pass_on = user.is_administrator() || own.any(|(name, has_option)| *name == role.name && *has_option);
        let needs_option = privileges.to_uppercase().split(',').all(|asked| asked.trim().ends_with(" OPTION"));
        user.can_act_as(&role.reference()) && (may_pass_on || !needs_option)
    }

    fn user_with_id(&self, id: i64) -> Option<User> {
        let (name, _) = self.listing().roles.iter().find(|(_, own)| **own == id)?;
        let predefined = || PREDEFINED_ROLES.contains(&name.as_str()).then(|| User::new(name, Role::Analyst));
        self.around.role_named(name).map(|role| role.user.clone()).or_else(predefined)
    }

    /// `given.members`
    pub(super) fn members(&self) -> Vec<Row> {
        let id = |name: &String| self.listing().roles.get(name).map_or(Value::Null, |id| Value::Int(*id));
        let all = self.around.users.iter().flat_map(|member| member.member_of.iter().map(move |of| (member, of)));
        all.map(|(member, (role, has_option))| vec![id(&member.user.name), id(role), Value::Bool(*has_option)])
            .collect()
    }

    /// `given.grants`
    pub(super) fn grants(&self) -> Vec<Row> {
        let mut rows = vec![];
        for (id, entry) in self.listing().relations.values().filter_map(|listed| Some((listed.id, listed.entry()?))) {
            governor::checkpoint();
            rows.extend(self.all_grants(entry).map(|(grantor, grantee, privilege, is_grantable)| {
                let parties =
                    [text(grantor), text(grantee.as_deref().unwrap_or("PUBLIC")), text(privilege.to_string())];
                [&[Value::Int(id)][..], &parties, &[Value::Bool(is_grantable)]].concat()
            }));
        }
        rows
    }

    /// `{whatif=rawdD/whatif,ann=r*/whatif}`, or NULL if nothing has been granted.
    pub(super) fn acl(&self, entry: Option<&Entry>) -> Result<Value> {
        let Some(entry) = entry.filter(|entry| !entry.annotations.grants.0.is_empty()) else { return Ok(Value::Null) };
        let mut items: Vec<(_, String)> = vec![];
        for (grantor, grantee, privilege, is_grantable) in self.all_grants(entry) {
            let letter = match privilege {
                Privilege::Select => "r",
                Privilege::Insert => "a",
                Privilege::Update => "w",
                Privilege::Delete => "d",
                Privilege::Truncate => "D",
                Privilege::Usage => "U",
                Privilege::Create => "C",
                Privilege::Execute => "X",
            };
            let letters = [letter, if is_grantable && grantee.as_ref() != Some(&grantor) { "*" } else { "" }].concat();
            let parties = (grantee.as_deref().map(quote).unwrap_or_default(), quote(&grantor));
            match items.iter_mut().find(|(known, _)| *known == parties) {
                Some((_, known)) => known.push_str(&letters),
                None => items.push((parties, letters)),
            }
        }
        let item = |((grantee, grantor), letters)| text(format!("{grantee}={letters}/{grantor}"));
        array_of(&Vec::from_iter(items.into_iter().map(item)), Type::Text)
    }

    /// The grantor, the grantee, the privilege and its grant option; first the owner's, and none of a dropped role's.
    fn all_grants(&self, entry: &Entry) -> impl Iterator<Item = (String, Option<String>, Privilege, bool)> {
        let exists = |role: &RoleRef| {
            PREDEFINED_ROLES.contains(&role.name.as_str())
                || self.around.role_named(&role.name).is_some_and(|it| it.user.is(role))
        };
        let own =
            |&privilege| Grant { grantee: Some(entry.owner.clone()), privilege, grantor: None, is_grantable: true };
        let all = Privilege::all_on(entry.kind()).iter().map(own).chain(entry.annotations.grants.0.iter().cloned());
        all.filter(move |grant| grant.grantee.as_ref().is_none_or(exists)).map(|grant| {
            let grantor = self.around.shown(grant.grantor.as_ref().unwrap_or(&entry.owner));
            (grantor, grant.grantee.map(|role| role.name), grant.privilege, grant.is_grantable)
        })
    }
}

impl crate::Surroundings {
    pub(super) fn role_named(&self, name: &str) -> Option<&crate::ListedRole> {
        self.users.iter().find(|role| role.user.name == name)
    }

    pub(super) fn shown(&self, owner: &RoleRef) -> String {
        statement::shown_owner(owner, self.role_named(&owner.name).map(|role| &role.user))
    }
}
