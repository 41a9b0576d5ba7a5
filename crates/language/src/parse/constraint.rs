//! Constraints, and the unique indexes that amount to one.

use exact::{Code, Error, Result};
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::{
    AlterTable, Alteration, CheckText, DropIndex, KeyKind, Name, ReferenceOptions, Role, WrittenConstraint, WrittenRule,
};

/// A table's constraints so far.
#[derive(Default)]
pub(super) struct Constraints {
    pub all: Vec<WrittenConstraint>,
    /// The whole name of the table that is being created, if it was written without a schema.
    pub bare_table: Option<String>,
}

impl Reader<'_> {
    /// Takes a constraint of the table, or of this column, if one comes next.
    pub(super) fn constraint(&mut self, column: Option<&Name>, constraints: &mut Constraints) -> Result<bool> {
        let name = self.word("constraint").then(|| self.name()).transpose()?.map(|name| name.text);
        let columns = |reader: &mut Self| match column {
            Some(column) => Ok(vec![column.clone()]),
            None => reader.enclosed(Self::name),
        };
        let position = self.position();
        // The first part that cannot be enforced.
        let mut refusal = None;
        let rule = if self.words(&["primary", "key"]) {
            self.refuse_using_index()?;
            WrittenRule::Key { kind: KeyKind::Primary, columns: columns(self)?, are_nulls_distinct: true }
        } else if self.word("unique") {
            self.refuse_using_index()?;
            let are_nulls_distinct = self.are_nulls_distinct();
            WrittenRule::Key { kind: KeyKind::Unique, columns: columns(self)?, are_nulls_distinct }
        } else if self.word("check") {
            self.expect(Token::LParen)?;
            let (first, position) = (self.parser.index(), self.position());
            self.expr()?;
            if self.placeholders_since(first)? > 0 {
                let hint = "It is kept as it is written, so write the values into it.";
                return Err(Error::unsupported("a bound parameter in a CHECK").with_hint(hint).at(position));
            }
            let text = self.text_since(position).to_owned();
            self.expect(Token::RParen)?;
            self.words(&["no", "inherit"]);
            WrittenRule::Check(CheckText { text, position: Some(position), dates: None })
        } else if if column.is_none() { self.words(&["foreign", "key"]) } else { self.at_word("references") } {
            let columns = columns(self)?;
            self.references(columns, constraints.bare_table.as_deref(), &mut refusal)?
        } else if column.is_none() && (self.words(&["exclude", "using"]) || (name.is_some() && self.word("exclude"))) {
            let hint = "There are PRIMARY KEY, UNIQUE, CHECK and FOREIGN KEY.";
            return Err(Error::unsupported("an exclusion constraint").with_hint(hint).at(position));
        } else if name.is_some() && column.is_none() {
            return Err(self.unexpected("PRIMARY KEY, UNIQUE, CHECK or FOREIGN KEY"));
        } else {
            // A column's `NOT NULL` or `DEFAULT` may have a name too.
            return Ok(name.is_some());
        };
        if column.is_none() && matches!(rule, WrittenRule::Key { .. }) && self.word("include") {
            self.enclosed(Self::name)?;
        }
        let is_enforced = self.constraint_attributes(&mut refusal);
        if let Some(refusal) = refusal.filter(|_| is_enforced) {
            return Err(refusal);
        }
        constraints.all.push(WrittenConstraint { name, rule, is_enforced });
        Ok(true)
    }

    fn refuse_using_index(&mut self) -> Result<()> {
        let position = self.position();
        if self.words(&["using", "index"]) {
            return Err(Error::unsupported("USING INDEX").with_hint("List the key's columns.").at(position));
        }
        Ok(())
    }

    fn are_nulls_distinct(&mut self) -> bool {
        self.words(&["nulls", "distinct"]) || !self.words(&["nulls", "not", "distinct"])
    }

    /// Gives whether it is enforced. No `SET CONSTRAINTS` can defer one that is merely `DEFERRABLE`.
    fn constraint_attributes(&mut self, refusal: &mut Option<Error>) -> bool {
        let mut is_enforced = true;
        loop {
            let position = self.position();
            let mut refuse = |what: &str, hint: &str| {
                refusal.get_or_insert_with(|| Error::unsupported(what).with_hint(hint).at(position));
            };
            if self.words(&["initially", "deferred"]) {
                refuse(
                    "a deferred constraint",
                    "Each statement is checked as it ends. Leave it out, or add NOT ENFORCED.",
                );
            } else if self.words(&["not", "valid"]) {
                refuse("NOT VALID", "A constraint holds for all rows. Leave it out, or add NOT ENFORCED.");
            } else if self.words(&["not", "enforced"]) {
                is_enforced = false;
            } else if ![&["enforced"][..], &["deferrable"], &["not", "deferrable"], &["initially", "immediate"]]
                .iter()
                .any(|words| self.words(words))
            {
                return is_enforced;
            }
        }
    }

    fn references(
        &mut self,
        columns: Vec<Name>,
        bare_table: Option<&str>,
        refusal: &mut Option<Error>,
    ) -> Result<WrittenRule> {
        self.expect_word("references")?;
        // No search path finds the table that is being created, so its name is given a schema in the same way here as there.
        let is_bare = self.parser.peek_nth_token_ref(1).token != Token::Period;
        let is_named = |own: &&str| matches!(self.peek(), Token::Word(it) if own.rsplit('.').next() == Some(&it.value));
        let parent = match bare_table.filter(|_| is_bare).filter(is_named) {
            Some(own) if crate::is_temporary(own) => Name { text: own.to_owned(), ..self.name()? },
            Some(_) => self.new_whole_name(Role::Created)?,
            None => self.relation()?,
        };
        let key = if *self.peek() == Token::LParen { self.enclosed(Self::name)? } else { vec![] };
        let position = self.position();
        if self.words(&["match", "partial"]) {
            return Err(Error::unsupported("MATCH PARTIAL").with_hint("There are MATCH SIMPLE and FULL.").at(position));
        }
        let is_full = !self.words(&["match", "simple"]) && self.words(&["match", "full"]);
        let mut options = ReferenceOptions { is_full, ..Default::default() };
        while self.word("on") {
            let restricts = match self.one_of(&["update", "delete"]) {
                Some("update") => &mut options.restricts_update,
                Some(_) => &mut options.restricts_delete,
                None => return Err(self.unexpected("UPDATE or DELETE")),
            };
            let position = self.position();
            if self.word("cascade") || self.words(&["set", "null"]) || self.words(&["set", "default"]) {
                let hint = "It would change other rows. Leave the action out, and change those rows first.";
                refusal.get_or_insert(Error::unsupported("a foreign key's action").with_hint(hint).at(position));
            } else if self.word("restrict") {
                *restricts = true;
            } else if !self.words(&["no", "action"]) {
                return Err(self.unexpected("NO ACTION or RESTRICT"));
            }
        }
        Ok(WrittenRule::References { columns, parent, key, options })
    }

    /// After `CREATE UNIQUE INDEX`.
    pub(super) fn unique_index(&mut self) -> Result<AlterTable> {
        self.word("concurrently");
        let if_not_exists = self.words(&["if", "not", "exists"]);
        let name = if self.at_word("on") { None } else { Some(self.name()?.text) };
        self.expect_word("on")?;
        self.word("only");
        let table = self.relation()?;
        if self.word("using") {
            self.name()?;
        }
        let refusal = |what: &str, position: u32| {
            let hint = "A unique index lists columns, and covers all rows. Without UNIQUE, any index is accepted.";
            Error::new(Code::UNSUPPORTED, format!("{what} is not supported")).with_hint(hint).at(position)
        };
        let columns = self.enclosed(|reader| {
            let (position, column) = (reader.position(), reader.name());
            reader.one_of(&["asc", "desc"]);
            _ = reader.words(&["nulls", "first"]) || reader.words(&["nulls", "last"]);
            let column = column.ok().filter(|_| matches!(reader.peek(), Token::Comma | Token::RParen));
            column.ok_or_else(|| refusal("a unique index on anything but plain columns", position))
        })?;
        if self.word("include") {
            self.enclosed(Self::name)?;
        }
        let rule = WrittenRule::Key { kind: KeyKind::Index, columns, are_nulls_distinct: self.are_nulls_distinct() };
        if self.at_word("where") {
            return Err(refusal("a partial unique index", self.position()));
        }
        let constraint = WrittenConstraint { name, rule, is_enforced: !self.words(&["not", "enforced"]) };
        let alterations = vec![Alteration::AddConstraint { constraint, if_not_exists }];
        Ok(AlterTable { name: table, if_exists: false, alterations })
    }

    pub(super) fn drop_index(&mut self) -> Result<DropIndex> {
        self.word("concurrently");
        self.words(&["if", "exists"]);
        let names = self.list(|reader| {
            let (mut schema, mut name) = (None, reader.name()?.text);
            while reader.take(Token::Period) {
                schema = Some(std::mem::replace(&mut name, reader.name()?.text));
            }
            Ok((schema, name))
        })?;
        Ok(DropIndex { names, cascade: self.one_of(&["cascade", "restrict"]) == Some("cascade") })
    }
}
