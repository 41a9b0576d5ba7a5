//! `CREATE TABLE` and `TRUNCATE`.

use std::sync::Arc;

use exact::{Error, Result};
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Span, Token};

use super::Reader;
use super::constraint::Constraints;
use crate::alteration::Storage;
use crate::{
    CatalogTable, Command, CreateExternalTable, CreateTable, CreateTableAs, Layout, Like, Name, Select, StoredAs,
    Table, TableColumn, Whereabouts, bind,
};

impl Reader<'_> {
    pub(super) fn create_table(&mut self, is_temporary: bool) -> Result<Command> {
        let if_not_exists = self.words(&["if", "not", "exists"]);
        let is_bare = is_temporary || self.parser.peek_nth_token_ref(1).token != Token::Period;
        let name = self.new_relation(is_temporary)?;
        // A list of names, where a list of columns would go on with a type.
        let is_only_names = matches!(self.parser.peek_nth_token_ref(2).token, Token::Comma | Token::RParen);
        if *self.peek() != Token::LParen || is_only_names {
            return self.create_table_as(name, if_not_exists).map(Command::CreateTableAs);
        }
        let mut constraints = Constraints { all: vec![], bare_table: is_bare.then(|| name.text.clone()) };
        let mut table = Table { name: name.text, columns: Vec::new() };
        let mut likes = vec![];
        self.enclosed(|reader| match reader.constraint(None, &mut constraints)? {
            true => Ok(()),
            false if reader.word("like") => reader.like(table.columns.len()).map(|like| likes.push(like)),
            false => reader.table_column(&mut table, &mut constraints),
        })?;
        let storage = self.storage(Storage::default())?;
        let create = match likes.is_empty() {
            true => storage.of(table, if_not_exists)?,
            false => CreateTable { likes, storage, ..Storage::default().of(table, if_not_exists)? },
        };
        Ok(Command::CreateTable(CreateTable { constraints: constraints.all, ..create }))
    }

    /// After `LIKE`, which follows so many written columns.
    fn like(&mut self, place: usize) -> Result<Like> {
        const OPTIONS: [&str; 10] = [
            "all",
            "defaults",
            "constraints",
            "indexes",
            "comments",
            "compression",
            "generated",
            "identity",
            "statistics",
            "storage",
        ];
        let mut like = Like { table: self.relation()?, place, has_defaults: false, has_checks: false, has_keys: false };
        while let Some(verb) = self.one_of(&["including", "excluding"]) {
            let option =
                self.one_of(&OPTIONS).ok_or_else(|| self.unexpected("ALL, DEFAULTS, CONSTRAINTS or INDEXES"))?;
            for (name, has) in [
                ("defaults", &mut like.has_defaults),
                ("constraints", &mut like.has_checks),
                ("indexes", &mut like.has_keys),
            ] {
                if option == name || option == "all" {
                    *has = verb == "including";
                }
            }
        }
        Ok(like)
    }

    /// How the table is stored may be said before `AS`, or at the end where the query cannot take it for its own.
    fn create_table_as(&mut self, name: Name, if_not_exists: bool) -> Result<CreateTableAs> {
        let columns = if *self.peek() == Token::LParen { self.enclosed(Self::name)? } else { Vec::new() };
        let storage = self.storage(Storage::default())?;
        self.expect_word("as")?;
        let what_if = self.what_if()?;
        let select = self.select()?;
        let with_data = self.words(&["with", "data"]) || !self.words(&["with", "no", "data"]);
        let storage = self.storage(storage)?;
        Ok(CreateTableAs { name, what_if, select, if_not_exists, with_data, columns, storage })
    }

    pub(super) fn create_external_table(&mut self) -> Result<CreateExternalTable> {
        let if_not_exists = self.words(&["if", "not", "exists"]);
        let name = self.new_relation(false)?;
        if !self.words(&["stored", "as"]) {
            return Err(self.unexpected("STORED AS").with_hint("An external table brings its own columns."));
        }
        let stored_as = match self.one_of(&["parquet", "iceberg", "delta"]) {
            Some("parquet") => StoredAs::Parquet,
            Some("iceberg") => StoredAs::Iceberg,
            Some(_) => StoredAs::Delta,
            None => return Err(self.unexpected("parquet, iceberg or delta")),
        };
        let location = match self.one_of(&["location", "catalog"]) {
            Some("location") => self.at_path()?,
            Some(_) => self.in_catalog()?,
            None => return Err(self.unexpected("LOCATION or CATALOG")),
        };
        let position = self.position();
        let storage = self.storage(Storage::default())?;
        if storage.partition_by.is_some() {
            let hint = "An external table brings its own partitions.";
            return Err(Error::unsupported("PARTITION BY on an external table").with_hint(hint).at(position));
        }
        Ok(CreateExternalTable { name, if_not_exists, stored_as, location, storage })
    }

    /// What follows `LOCATION`.
    pub(super) fn at_path(&mut self) -> Result<Whereabouts> {
        Ok(Whereabouts { path: self.string()?, in_catalog: None })
    }

    /// What follows `CATALOG`.
    pub(super) fn in_catalog(&mut self) -> Result<Whereabouts> {
        let path = self.string()?;
        self.expect_word("table")?;
        let name = self.string()?;
        let warehouse = self.word("warehouse").then(|| self.string()).transpose()?;
        Ok(Whereabouts { path, in_catalog: Some(CatalogTable { name, warehouse }) })
    }

    pub(super) fn storage(&mut self, mut storage: Storage) -> Result<Storage> {
        loop {
            if self.words(&["distributed", "replicated"]) {
                storage.layout = Some(Layout::Replicated);
            } else if self.words(&["distributed", "randomly"]) {
                storage.layout = Some(Layout::Randomly);
            } else if self.words(&["distributed", "by"]) {
                storage.keys = self.enclosed(Self::name)?;
            } else if self.word("distributed") {
                return Err(self.unexpected("BY (column), REPLICATED or RANDOMLY"));
            } else if self.words(&["on", "commit", "preserve", "rows"]) {
                continue;
            } else if !self.words(&["partition", "by"]) {
                return Ok(storage);
            } else if ["range", "list", "hash"].iter().any(|word| self.at_word(word)) {
                let hint =
                    "Partitions come and go by themselves. Give an expression, such as date_trunc('month', day).";
                return Err(Error::unsupported("declaring partitions").with_hint(hint).at(self.position()));
            } else {
                storage.partition_by = Some(Arc::new(self.expr()?));
            }
        }
    }

    pub(super) fn truncate(&mut self) -> Result<Command> {
        self.word("table");
        let names = self.list(|reader| {
            reader.word("only");
            reader.relation()
        })?;
        // There are no sequences to restart.
        _ = self.words(&["restart", "identity"]) || self.words(&["continue", "identity"]);
        Ok(Command::Truncate { names, cascade: self.one_of(&["cascade", "restrict"]) == Some("cascade") })
    }

    pub(super) fn table_column(&mut self, table: &mut Table, constraints: &mut Constraints) -> Result<()> {
        let name = self.name()?;
        if table.columns.iter().any(|column| column.name == name.text) {
            return Err(crate::table::repeated_column(&name));
        }
        let position = self.position();
        let ty = self.read(Parser::parse_data_type)?;
        let mut column = bind::stored_column(name.text.clone(), &ty).map_err(|error| error.at(position))?;
        let mut not_null = false;
        loop {
            if self.words(&["not", "null"]) {
                not_null = true;
            } else if self.word("default") {
                let (position, value) = (self.position(), self.literal()?);
                let written = crate::Written(value.into(), self.text_since(position).to_owned());
                column.set_default(Some(&written), self.dates)?;
            } else if !self.word("null") && !self.constraint(Some(&name), constraints)? {
                return table.add_column(TableColumn { not_null, ..column });
            }
        }
    }
}

/// The query for these columns of a relation, or for all.
pub(crate) fn select_from(relation: &ast::ObjectName, columns: &[Name]) -> Box<ast::Query> {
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
