//! `CREATE` and `DROP`, and the names of what is created.

use exact::{Code, Error, Result};
use sqlparser::ast::ObjectNamePart;
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::{Command, CreateView, DropNames, Kind, Name, Role, TEMPORARY_SCHEMA, in_schema};

const KINDS_HINT: &str = "There are tables, views, functions, schemas, captures, scenarios and users.";

impl Reader<'_> {
    /// Anything but a capture or a user. The statement starts at `position`.
    pub(super) fn create(&mut self, position: u32, or_replace: bool) -> Result<Command> {
        if self.word("scenario") {
            return self.create_scenario(or_replace);
        } else if self.word("function") {
            return self.create_function(or_replace).map(Box::new).map(Command::CreateFunction);
        } else if !or_replace && self.word("schema") {
            let if_not_exists = self.words(&["if", "not", "exists"]);
            let name = if self.at_word("authorization") { None } else { Some(self.simple_name()?) };
            let owner = self.word("authorization").then(|| self.name()).transpose()?;
            let name = name.or_else(|| owner.clone()).expect("one of them was read");
            return check_simple(&name).map(|()| Command::CreateSchema { name, if_not_exists, owner });
        } else if !or_replace && self.word("index") {
            return Ok(self.needless("CREATE INDEX"));
        } else if !or_replace && self.words(&["unique", "index"]) {
            return self.unique_index().map(Command::AlterTable);
        } else if !or_replace && self.words(&["external", "table"]) {
            return self.create_external_table().map(Command::CreateExternalTable);
        }
        self.one_of(&["global", "local"]);
        let is_temporary = self.one_of(&["temporary", "temp", "unlogged"]).is_some_and(|word| word != "unlogged");
        if self.word("view") {
            self.create_view(or_replace, is_temporary).map(Command::CreateView)
        } else if !or_replace && self.word("table") {
            self.create_table(is_temporary)
        } else {
            Err(self.unsupported_since(position).with_hint(KINDS_HINT))
        }
    }

    fn create_view(&mut self, or_replace: bool, is_temporary: bool) -> Result<CreateView> {
        let name = self.new_relation(is_temporary)?;
        let columns = if *self.peek() == Token::LParen { self.enclosed(Self::name)? } else { Vec::new() };
        self.expect_word("as")?;
        let first_token = self.parser.index();
        let position = self.position();
        let select = self.select()?;
        if self.placeholders_since(first_token)? > 0 {
            let hint = "It is kept as it is written, so write the values into it.";
            return Err(Error::unsupported("a bound parameter in a view").with_hint(hint).at(position));
        }
        Ok(CreateView { name, or_replace, columns, select, query_text: self.text_since(position).to_owned() })
    }

    /// Passes over the rest of a statement for which there is nothing to do.
    pub(super) fn needless(&mut self, tag: &'static str) -> Command {
        while !self.at_end() {
            self.parser.advance_token();
        }
        Command::Needless(tag)
    }

    pub(super) fn drop(&mut self, position: u32) -> Result<Command> {
        let kinds = [Kind::Table, Kind::View, Kind::Capture, Kind::Scenario, Kind::Schema, Kind::Function];
        let Some(kind) = kinds.into_iter().find(|kind| self.word(&kind.to_string())) else {
            return match self.word("index") {
                true => self.drop_index().map(Command::DropIndex),
                false => Err(self.unsupported_since(position).with_hint(KINDS_HINT)),
            };
        };
        let if_exists = self.words(&["if", "exists"]);
        let names = self.list(|reader| reader.name_of(kind))?;
        let cascade = self.one_of(&["cascade", "restrict"]) == Some("cascade");
        Ok(Command::Drop(DropNames { kind, names, if_exists, cascade }))
    }

    /// That of something which exists.
    pub(super) fn name_of(&mut self, kind: Kind) -> Result<Name> {
        match kind {
            Kind::Scenario | Kind::Schema => self.name(),
            Kind::Function => self.function_identity(),
            _ => self.relation(),
        }
    }

    /// The name of a table or a view that is to be made.
    pub(super) fn new_relation(&mut self, is_temporary: bool) -> Result<Name> {
        if is_temporary {
            if self.word(TEMPORARY_SCHEMA) {
                self.expect(Token::Period)?;
            }
            let name = self.simple_name()?;
            if *self.peek() == Token::Period {
                return Err(
                    Error::new(Code::new(b"42P16"), "a temporary relation can be in no other schema").at(name.position)
                );
            }
            return Ok(Name { text: in_schema(TEMPORARY_SCHEMA, &name.text), ..name });
        }
        self.new_whole_name(Role::Created)
    }

    /// A new name that may have a schema.
    pub(super) fn new_whole_name(&mut self, role: Role) -> Result<Name> {
        let written = self.object_name(role)?;
        written.0.iter().filter_map(ObjectNamePart::as_ident).try_for_each(|part| check_simple(&Name::of(part)))?;
        Ok(Name::of_relation(&written))
    }

    /// A new name without a schema.
    pub(super) fn simple_name(&mut self) -> Result<Name> {
        let name = self.name()?;
        check_simple(&name).map(|()| name)
    }
}

/// A dot would make a name look like one that has a schema.
pub(super) fn check_simple(name: &Name) -> Result<()> {
    if name.text.contains('.') || name.text.is_empty() {
        let error = Error::new(Code::new(b"42602"), format!("cannot create \"{}\"", name.text));
        return Err(error.with_hint("A name here holds no dot.").at(name.position));
    }
    Ok(())
}
