//! `CREATE TABLE` and `COPY`.

use exact::{Code, Error, Result};
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Span, Token};

use super::Reader;
use crate::limits::{MAX_COLUMNS, too_complex};
use crate::{
    Command, CopyFrom, CopyOptions, CopyTo, CreateTable, Format, Layout, Name, Select, Table, TableColumn, bind,
};

impl Reader<'_> {
    /// The name of a table or a capture that is to be made.
    pub(super) fn new_relation(&mut self) -> Result<Name> {
        let name = self.relation()?;
        if name.text.contains('.') || name.text.is_empty() {
            let hint = "Tables and captures are in the schema public, and their names hold no dot.";
            let message = format!("cannot create \"{}\"", name.text);
            return Err(Error::new(Code::new(b"3F000"), message).with_hint(hint).at(name.position));
        }
        Ok(name)
    }

    pub(super) fn create_table(&mut self) -> Result<CreateTable> {
        let if_not_exists = self.words(&["if", "not", "exists"]);
        let mut table = Table { name: self.new_relation()?.text, columns: Vec::new() };
        if self.at_word("as") {
            let hint = "Create the table with its columns, then COPY into it.";
            return Err(Error::unsupported("CREATE TABLE … AS").with_hint(hint).at(self.position()));
        }
        let mut constraints = Constraints::default();
        self.enclosed(|reader| match reader.constraint(None, &mut constraints)? {
            true => Ok(()),
            false => reader.table_column(&mut table, &mut constraints),
        })?;
        for position in constraints.primary_key.iter().map(|name| table.position(name)).collect::<Result<Vec<_>>>()? {
            table.columns[position].not_null = true;
        }
        let mut layout = None;
        let mut partition_by = None;
        while !self.at_end() {
            if layout.is_none() && self.word("distributed") {
                layout = Some(self.layout(&table)?);
            } else if partition_by.is_none() && self.words(&["partition", "by"]) {
                if ["range", "list", "hash"].iter().any(|word| self.at_word(word)) {
                    let hint =
                        "Partitions come and go by themselves. Give an expression, such as date_trunc('month', day).";
                    return Err(Error::unsupported("declaring partitions").with_hint(hint).at(self.position()));
                }
                partition_by = Some(bind::partition_key(&self.expr()?, &table)?);
            } else {
                return Err(self.unexpected("DISTRIBUTED or PARTITION BY"));
            }
        }
        Ok(CreateTable { table, layout, partition_by, if_not_exists, unenforced: constraints.written })
    }

    pub(super) fn truncate(&mut self) -> Result<Command> {
        self.word("table");
        let names = self.list(|reader| {
            reader.word("only");
            reader.relation()
        })?;
        // There are no sequences to restart, and no foreign keys to follow.
        _ = self.words(&["restart", "identity"]) || self.words(&["continue", "identity"]);
        self.one_of(&["cascade", "restrict"]);
        Ok(Command::Truncate(names))
    }

    fn table_column(&mut self, table: &mut Table, constraints: &mut Constraints) -> Result<()> {
        let name = self.name()?;
        if table.columns.iter().any(|column| column.name == name.text) {
            return Err(crate::table::repeated_column(&name));
        } else if table.columns.len() == MAX_COLUMNS {
            return Err(too_complex("columns", MAX_COLUMNS));
        }
        let position = self.position();
        let ty = self.read(Parser::parse_data_type)?;
        let mut column = bind::stored_column(name.text.clone(), &ty).map_err(|error| error.at(position))?;
        let mut not_null = false;
        loop {
            if self.words(&["not", "null"]) {
                not_null = true;
            } else if self.word("default") {
                column.default = bind::column_default(&self.literal()?, &column)?;
            } else if !self.word("null") && !self.constraint(Some(&name), constraints)? {
                table.columns.push(TableColumn { not_null, ..column });
                return Ok(());
            }
        }
    }

    /// Takes a constraint of the table, or of this column, if one comes next.
    fn constraint(&mut self, column: Option<&Name>, constraints: &mut Constraints) -> Result<bool> {
        let is_named = self.word("constraint");
        if is_named {
            self.name()?;
        }
        let position = self.position();
        let columns = |reader: &mut Self| match column {
            Some(column) => Ok(vec![column.clone()]),
            None => reader.enclosed(Self::name),
        };
        if self.words(&["primary", "key"]) {
            constraints.primary_key.extend(columns(self)?);
        } else if self.word("unique") {
            columns(self)?;
        } else if self.word("check") {
            self.enclosed(Self::expr)?;
        } else if self.words(&["foreign", "key"]) || self.at_word("references") {
            columns(self)?;
            self.references()?;
        } else if is_named && column.is_none() {
            return Err(self.unexpected("PRIMARY KEY, UNIQUE, CHECK or FOREIGN KEY"));
        } else {
            // A column's `NOT NULL` or `DEFAULT` may have a name too.
            return Ok(is_named);
        }
        while [&["deferrable"][..], &["not", "deferrable"], &["initially", "deferred"], &["initially", "immediate"]]
            .iter()
            .any(|words| self.words(words))
        {}
        constraints.written.push(self.text_since(position).to_owned());
        Ok(true)
    }

    fn references(&mut self) -> Result<()> {
        self.expect_word("references")?;
        self.read(|parser| parser.parse_object_name(false))?;
        if *self.peek() == Token::LParen {
            self.enclosed(Self::name)?;
        }
        _ = self.words(&["match", "simple"]) || self.words(&["match", "full"]);
        while self.words(&["on", "delete"]) || self.words(&["on", "update"]) {
            if !self.word("restrict") && !self.words(&["no", "action"]) {
                let hint = "It would change other rows, and a foreign key does nothing here. Leave the action out.";
                return Err(Error::unsupported("a foreign key's action").with_hint(hint).at(self.position()));
            }
        }
        Ok(())
    }

    fn layout(&mut self, table: &Table) -> Result<Layout> {
        if self.word("replicated") {
            return Ok(Layout::Replicated);
        } else if self.word("randomly") {
            return Ok(Layout::Randomly);
        } else if !self.word("by") {
            return Err(self.unexpected("BY (column), REPLICATED or RANDOMLY"));
        }
        // Rows that agree on several columns agree on the first, so it alone keeps them together.
        Ok(Layout::By(table.positions(&self.enclosed(Self::name)?)?[0]))
    }

    pub(super) fn copy(&mut self) -> Result<Command> {
        if self.take(Token::LParen) {
            let (what_if, select) = (self.what_if()?, self.select()?);
            self.expect(Token::RParen)?;
            return self.copy_to(what_if, select);
        }
        let table = self.read(|parser| parser.parse_object_name(false))?;
        let columns = if *self.peek() == Token::LParen { self.enclosed(Self::name)? } else { Vec::new() };
        if !self.word("from") {
            return self.copy_to(None, Select::of(select_from(&table, &columns)));
        }
        if self.at_word("program") {
            return Err(Error::unsupported("COPY FROM PROGRAM").at(self.position()));
        }
        let path = if self.word("stdin") { None } else { Some(self.string()?) };
        let position = self.position();
        let options = self.copy_options()?;
        if path.is_none() && options.format == Format::Parquet {
            let hint = "Name a file or a folder: COPY … FROM 'path' (FORMAT parquet).";
            return Err(Error::unsupported("Parquet from STDIN").with_hint(hint).at(position));
        }
        Ok(Command::CopyFrom(CopyFrom { table: Name::of_relation(&table), columns, path, options }))
    }

    fn copy_to(&mut self, what_if: Option<crate::WhatIf>, select: Select) -> Result<Command> {
        self.expect_word("to")?;
        let position = self.position();
        if !self.word("stdout") {
            let hint = "Use COPY … TO STDOUT, or psql's \\copy.";
            return Err(Error::unsupported("COPY to a file on the server").with_hint(hint).at(position));
        }
        let options = self.copy_options()?;
        if options.format == Format::Parquet {
            return Err(Error::unsupported("Parquet to STDOUT").at(position));
        }
        Ok(Command::CopyTo(CopyTo { what_if, select, options }))
    }

    /// `[WITH] (FORMAT csv, HEADER)`, or the older `[WITH] CSV HEADER DELIMITER AS ';'`.
    fn copy_options(&mut self) -> Result<CopyOptions> {
        self.word("with");
        let mut given = GivenOptions::default();
        if *self.peek() == Token::LParen {
            self.enclosed(|reader| reader.copy_option(&mut given))?;
        } else {
            while !self.at_end() {
                self.copy_option(&mut given)?;
            }
        }
        let format = given.format.unwrap_or(Format::Text);
        let (delimiter, null) = if format == Format::Csv { (b',', "") } else { (b'\t', "\\N") };
        let (delimiter, quote) = (given.delimiter.unwrap_or(delimiter), given.quote.unwrap_or(b'"'));
        if format != Format::Csv && given.quote.or(given.escape).is_some() {
            return Err(Error::new(Code::UNSUPPORTED, "COPY quote and escape are available only in CSV mode"));
        } else if delimiter == quote || matches!(delimiter, b'\n' | b'\r') {
            return Err(Error::new(Code::BAD_ARGUMENT, "COPY delimiter cannot be the quote or a line's end"));
        }
        let null = given.null.unwrap_or_else(|| null.to_owned());
        Ok(CopyOptions { format, header: given.header, delimiter, null, quote, escape: given.escape.unwrap_or(quote) })
    }

    fn copy_option(&mut self, given: &mut GivenOptions) -> Result<()> {
        let option = self.name()?;
        self.word("as");
        match option.text.as_str() {
            "csv" => given.format = Some(Format::Csv),
            "format" => {
                given.format = Some(match self.option_word()?.as_str() {
                    "csv" => Format::Csv,
                    "text" => Format::Text,
                    "parquet" => Format::Parquet,
                    other => {
                        let error = Error::unsupported(format!("COPY format \"{other}\""));
                        return Err(error.with_hint("Use csv, text or parquet.").at(option.position));
                    }
                });
            }
            "header" => given.header = self.option_switch()?,
            // Rows are never rewritten, so they are as good as frozen.
            "freeze" => drop(self.option_switch()?),
            "delimiter" => given.delimiter = Some(self.option_byte(&option)?),
            "quote" => given.quote = Some(self.option_byte(&option)?),
            "escape" => given.escape = Some(self.option_byte(&option)?),
            "null" => given.null = Some(self.string()?),
            "encoding" if matches!(self.option_word()?.as_str(), "utf8" | "utf-8") => {}
            other => return Err(Error::unsupported(format!("this use of COPY option \"{other}\"")).at(option.position)),
        }
        Ok(())
    }

    fn option_word(&mut self) -> Result<String> {
        let word = if matches!(self.peek(), Token::Word(_)) { self.name()?.text } else { self.string()? };
        Ok(word.to_lowercase())
    }

    fn option_switch(&mut self) -> Result<bool> {
        let word = self.peek().to_string().to_lowercase();
        let on = match word.trim_matches('\'') {
            "true" | "on" | "1" => true,
            "false" | "off" | "0" => false,
            _ => return Ok(true),
        };
        self.parser.advance_token();
        Ok(on)
    }

    fn option_byte(&mut self, option: &Name) -> Result<u8> {
        match self.string()?.as_bytes() {
            [byte] => Ok(*byte),
            _ => {
                let message = format!("COPY {} must be a single one-byte character", option.text);
                Err(Error::new(Code::UNSUPPORTED, message).at(option.position))
            }
        }
    }
}

/// Those that are accepted and not enforced.
#[derive(Default)]
struct Constraints {
    written: Vec<String>,
    /// Its columns are `NOT NULL`, which is enforced.
    primary_key: Vec<Name>,
}

#[derive(Default)]
struct GivenOptions {
    format: Option<Format>,
    header: bool,
    delimiter: Option<u8>,
    null: Option<String>,
    quote: Option<u8>,
    escape: Option<u8>,
}

/// The query for these columns of a relation, or for all.
pub(super) fn select_from(relation: &ast::ObjectName, columns: &[Name]) -> Box<ast::Query> {
    let template = Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT * FROM t").and_then(|mut p| p.parse_query());
    let mut query = template.expect("the template is valid");
    let ast::SetExpr::Select(select) = query.body.as_mut() else { unreachable!("the template is a SELECT") };
    if let ast::TableFactor::Table { name, .. } = &mut select.from[0].relation {
        *name = relation.clone();
    }
    if !columns.is_empty() {
        let item = |column: &Name| {
            let at = Location::new(1, column.position.into());
            let ident = ast::Ident::with_quote_and_span('"', Span::new(at, at), &column.text);
            ast::SelectItem::UnnamedExpr(ast::Expr::Identifier(ident))
        };
        select.projection = columns.iter().map(item).collect();
    }
    query
}

/// `SELECT value`.
pub(super) fn select_value(value: ast::Expr) -> Select {
    let template = Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT 1").and_then(|mut p| p.parse_query());
    let mut query = template.expect("the template is valid");
    let ast::SetExpr::Select(select) = query.body.as_mut() else { unreachable!("the template is a SELECT") };
    select.projection = vec![ast::SelectItem::UnnamedExpr(value)];
    Select::of(query)
}
