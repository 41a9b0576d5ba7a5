//! `ALTER TABLE`.

use std::sync::Arc;

use exact::Result;
use sqlparser::parser::Parser;

use super::Reader;
use super::constraint::Constraints;
use crate::{AlterTable, Alteration, Name, Table, Written, bind, in_schema};

impl Reader<'_> {
    pub(super) fn alter_table(&mut self) -> Result<AlterTable> {
        let if_exists = self.words(&["if", "exists"]);
        self.word("only");
        let name = self.relation()?;
        let (schema, own_name) = name.text.rsplit_once('.').unwrap_or(("public", &name.text));
        let alterations = if self.words(&["rename", "to"]) {
            let to = self.simple_name()?;
            vec![Alteration::Rename { to: Name { text: in_schema(schema, &to.text), ..to }, may_stay: false }]
        } else if self.words(&["set", "schema"]) {
            let to = self.simple_name()?;
            vec![Alteration::Rename { to: Name { text: in_schema(&to.text, own_name), ..to }, may_stay: true }]
        } else {
            self.list(Self::alteration)?.concat()
        };
        Ok(AlterTable { name, if_exists, alterations })
    }

    fn alteration(&mut self) -> Result<Vec<Alteration>> {
        if self.words(&["refresh", "columns"]) {
            return Ok(vec![Alteration::RefreshColumns]);
        } else if self.words(&["set", "location"]) {
            return Ok(vec![Alteration::SetLocation(self.at_path()?)]);
        } else if self.words(&["set", "catalog"]) {
            return Ok(vec![Alteration::SetLocation(self.in_catalog()?)]);
        }
        let position = self.position();
        let Some(verb) = self.one_of(&["add", "drop", "rename", "alter"]) else {
            let hint = "Columns and constraints can be added, dropped and renamed, columns can be altered, and the table can be renamed.";
            return Err(self.unsupported_since(position).with_hint(hint));
        };
        if verb == "add" {
            return self.addition();
        } else if verb == "drop" && self.word("constraint") {
            let (if_exists, name) = (self.words(&["if", "exists"]), self.name()?.text);
            let cascade = self.one_of(&["restrict", "cascade"]) == Some("cascade");
            return Ok(vec![Alteration::DropConstraint { name, if_exists, cascade }]);
        } else if verb == "rename" && self.word("constraint") {
            let name = self.name()?.text;
            self.expect_word("to")?;
            return Ok(vec![Alteration::RenameConstraint { name, to: self.name()?.text }]);
        } else if self.at_word("constraint") {
            return Err(self.unsupported_since(position).with_hint("Drop the constraint, and add it again."));
        }
        self.word("column");
        let if_exists = verb == "drop" && self.words(&["if", "exists"]);
        let column = self.name()?;
        Ok(vec![match verb {
            "drop" => {
                let cascade = self.one_of(&["restrict", "cascade"]) == Some("cascade");
                Alteration::DropColumn { column, if_exists, cascade }
            }
            "rename" => {
                self.expect_word("to")?;
                Alteration::RenameColumn { column, to: self.name()? }
            }
            _ => self.column_alteration(column)?,
        }])
    }

    /// A column or a constraint, after `ADD`.
    fn addition(&mut self) -> Result<Vec<Alteration>> {
        let mut constraints = Constraints::default();
        if self.constraint(None, &mut constraints)? {
            return Ok(vec![Alteration::AddConstraint { constraint: constraints.all.remove(0), if_not_exists: false }]);
        }
        self.word("column");
        let if_not_exists = self.words(&["if", "not", "exists"]);
        let mut added = Table { name: String::new(), columns: vec![] };
        self.table_column(&mut added, &mut constraints)?;
        Ok(vec![Alteration::AddColumn { column: added.columns.remove(0), if_not_exists, constraints: constraints.all }])
    }

    fn column_alteration(&mut self, column: Name) -> Result<Alteration> {
        let written = |reader: &mut Self| {
            let position = reader.position();
            reader.expr().map(|expr| Written(Arc::new(expr), reader.text_since(position).to_owned()))
        };
        Ok(if self.words(&["set", "default"]) {
            Alteration::SetDefault { column, default: Some(written(self)?) }
        } else if self.words(&["drop", "default"]) {
            Alteration::SetDefault { column, default: None }
        } else if self.words(&["set", "not", "null"]) {
            Alteration::SetNotNull { column, not_null: true }
        } else if self.words(&["drop", "not", "null"]) {
            Alteration::SetNotNull { column, not_null: false }
        } else if self.word("type") || self.words(&["set", "data", "type"]) {
            let position = self.position();
            let ty = self.read(Parser::parse_data_type)?;
            let to = bind::stored_column(column.text.clone(), &ty).map_err(|error| error.at(position))?;
            Alteration::SetType { column, to, using: self.word("using").then(|| written(self)).transpose()? }
        } else {
            return Err(self.unexpected("TYPE, or SET or DROP with DEFAULT or NOT NULL"));
        })
    }
}
