//! `GRANT`, `REVOKE`, changes of owner, and `COMMENT ON`.

use exact::{Error, Result};
use sqlparser::tokenizer::Token;

use super::Reader;
use super::tokens::is_word;
use crate::{Annotate, Command, Granted, Kind, MembershipChange, Name, Object, Privilege, PrivilegeChange};

const KINDS: [(&str, Kind); 6] = [
    ("function", Kind::Function),
    ("table", Kind::Table),
    ("view", Kind::View),
    ("capture", Kind::Capture),
    ("scenario", Kind::Scenario),
    ("schema", Kind::Schema),
];

impl Reader<'_> {
    /// Nothing, and nothing taken, if the statement is about something else.
    pub(super) fn rights_command(&mut self) -> Result<Option<Command>> {
        let annotate = if self.at_word("grant") || self.at_word("revoke") {
            if !self.has_ahead(&["on"]) {
                return self.membership().map(Command::Membership).map(Some);
            } else if self.at_word("grant") && self.has_ahead(&["connect", "on", "database"]) {
                return Ok(Some(self.needless("GRANT")));
            }
            Annotate::Privileges(self.privileges(Self::granted)?)
        } else if self.words(&["alter", "default", "privileges"]) {
            self.default_privileges()?
        } else if self.at_word("alter") && self.has_ahead(&["owner", "to"]) && !self.has_ahead(&["rename"]) {
            self.expect_word("alter")?;
            let kind = self.kind().ok_or_else(|| self.unexpected("TABLE, VIEW, CAPTURE, SCENARIO or SCHEMA"))?;
            let object = self.object(kind)?;
            self.expect_word("owner")?;
            self.expect_word("to")?;
            Annotate::Owner { object, to: self.name()? }
        } else if self.words(&["reassign", "owned", "by"]) {
            let from = self.list(Self::name)?;
            self.expect_word("to")?;
            Annotate::Reassign { from, to: self.name()? }
        } else if self.words(&["comment", "on"]) {
            self.comment()?
        } else {
            return Ok(None);
        };
        Ok(Some(Command::Annotate(annotate)))
    }

    /// Whether these words follow each other somewhere in the rest of the statement.
    fn has_ahead(&self, words: &[&str]) -> bool {
        let token = |index: usize| &self.parser.token_at(index).token;
        let mut rest = (self.parser.index()..).take_while(|at| !matches!(token(*at), Token::SemiColon | Token::EOF));
        rest.any(|at| words.iter().zip(at..).all(|(word, at)| is_word(token(at), word)))
    }

    fn membership(&mut self) -> Result<MembershipChange> {
        let is_revoke = self.one_of(&["grant", "revoke"]) == Some("revoke");
        let only_option = is_revoke && self.words(&["admin", "option", "for"]);
        let roles = self.list(Self::name)?;
        self.expect_word(if is_revoke { "from" } else { "to" })?;
        let members = self.list(Self::name)?;
        let admin_option = only_option || (!is_revoke && self.words(&["with", "admin", "option"]));
        Ok(MembershipChange { is_revoke, roles, members, admin_option })
    }

    /// `objects` reads what follows `ON`.
    fn privileges(&mut self, objects: impl FnOnce(&mut Self) -> Result<Granted>) -> Result<PrivilegeChange> {
        let is_revoke =
            self.one_of(&["grant", "revoke"]).ok_or_else(|| self.unexpected("GRANT or REVOKE"))? == "revoke";
        let only_option = is_revoke && self.words(&["grant", "option", "for"]);
        let privileges =
            if self.words(&["all", "privileges"]) || self.word("all") { vec![] } else { self.list(Self::privilege)? };
        if *self.peek() == Token::LParen {
            let refusal = Error::unsupported("a privilege on some columns").at(self.position());
            return Err(refusal.with_hint("Make a view of those columns, and grant that."));
        }
        self.expect_word("on")?;
        let on = objects(self)?;
        self.expect_word(if is_revoke { "from" } else { "to" })?;
        let grantees = self.list(|reader| {
            reader.word("group");
            reader.name()
        })?;
        let grant_option = only_option || (!is_revoke && self.words(&["with", "grant", "option"]));
        let cascade = is_revoke && self.one_of(&["cascade", "restrict"]) == Some("cascade");
        Ok(PrivilegeChange { is_revoke, privileges, on, grantees, grant_option, cascade })
    }

    fn privilege(&mut self) -> Result<Privilege> {
        let mut all = [Kind::Table, Kind::Schema, Kind::Function].into_iter().flat_map(Privilege::all_on);
        let found = all.find(|privilege| self.word(&privilege.to_string().to_lowercase()));
        found.copied().ok_or_else(|| self.unexpected("SELECT, INSERT, UPDATE, DELETE, TRUNCATE, USAGE, CREATE or ALL"))
    }

    fn granted(&mut self) -> Result<Granted> {
        for (plural, kind) in [("tables", Kind::Table), ("captures", Kind::Capture), ("functions", Kind::Function)] {
            if self.words(&["all", plural, "in", "schema"]) {
                return Ok(Granted::AllIn { kind, schemas: self.list(Self::name)? });
            }
        }
        if self.at_word("database") && self.is_name_second() {
            let refusal = Error::unsupported("this privilege on the database").at(self.position());
            return Err(
                refusal.with_hint("An administrator can make a schema for a role: CREATE SCHEMA … AUTHORIZATION ….")
            );
        }
        let kind = if self.is_name_second() { self.kind() } else { None };
        self.list(|reader| reader.object(kind.unwrap_or(Kind::Table))).map(Granted::Objects)
    }

    /// Tells `ON CAPTURE bills TO …` from a table that is called `capture`.
    fn is_name_second(&self) -> bool {
        let second = &self.parser.peek_nth_token_ref(1).token;
        matches!(second, Token::Word(_)) && !is_word(second, "to") && !is_word(second, "from")
    }

    fn default_privileges(&mut self) -> Result<Annotate> {
        let has_creator = self.words(&["for", "role"]) || self.words(&["for", "user"]);
        let creator = has_creator.then(|| self.name()).transpose()?;
        if !self.words(&["in", "schema"]) {
            return Err(Error::unsupported("ALTER DEFAULT PRIVILEGES without IN SCHEMA").at(self.position()));
        }
        let schemas = self.list(Self::name)?;
        let future = |reader: &mut Self| reader.expect_word("tables").map(|()| Granted::FutureIn { creator, schemas });
        self.privileges(future).map(Annotate::Privileges)
    }

    fn comment(&mut self) -> Result<Annotate> {
        let (object, column) = if self.word("column") {
            let (name, column) = self.column_of_relation()?;
            (Object { kind: Kind::Table, name }, Some(column))
        } else {
            let kind =
                self.kind().ok_or_else(|| self.unexpected("TABLE, VIEW, CAPTURE, SCENARIO, SCHEMA or COLUMN"))?;
            (self.object(kind)?, None)
        };
        self.expect_word("is")?;
        let text = if self.word("null") { None } else { Some(self.string()?) };
        Ok(Annotate::Comment { object, column, text: text.filter(|text| !text.is_empty()) })
    }

    /// `[schema.]table.column`
    fn column_of_relation(&mut self) -> Result<(Name, Name)> {
        let mut path = self.read(|parser| parser.parse_object_name(false))?;
        let column = path.0.pop().filter(|_| !path.0.is_empty()).and_then(|last| last.as_ident().map(Name::of));
        let column = column.ok_or_else(|| self.unexpected("a table, a dot and a column"))?;
        self.mentions.iter_mut().for_each(|mentions| mentions.push(crate::Mention::of(&path, crate::Role::Named)));
        Ok((Name::of_relation(&path), column))
    }

    fn kind(&mut self) -> Option<Kind> {
        KINDS.into_iter().find(|(word, _)| self.word(word)).map(|(_, kind)| kind)
    }

    fn object(&mut self, kind: Kind) -> Result<Object> {
        Ok(Object { kind, name: self.name_of(kind)? })
    }
}
