//! What the catalog consists of: the shapes of PostgreSQL's relations, and the views and functions of `definitions.sql`.

use std::collections::HashMap;
use std::sync::LazyLock;

use sqlparser::ast::{self, CreateFunctionBody, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use crate::types::PgType;

/// Read when the first query comes.
pub static DEFINITIONS: LazyLock<Definitions> = LazyLock::new(Definitions::read);

/// All of them, by name. A relation's has its schema.
#[derive(Default)]
pub struct Definitions {
    pub shapes: HashMap<String, Shape>,
    pub views: HashMap<String, ast::Query>,
    /// Those of one name differ in their count of parameters.
    pub functions: HashMap<String, Vec<Function>>,
}

/// The columns of a relation of PostgreSQL's, or of one that is [given](crate::given).
pub struct Shape {
    /// With its `relkind`, if it is PostgreSQL's.
    pub oid: Option<(i64, &'static str)>,
    pub columns: Vec<(String, PgType)>,
}

/// A function that is written in SQL. Parameters that a call leaves out are NULL.
pub struct Function {
    pub parameters: Vec<(String, PgType)>,
    pub returns: PgType,
    pub body: ast::Expr,
}

impl Definitions {
    fn read() -> Definitions {
        let mut definitions = Definitions::default();
        for line in include_str!("../postgres/relations.tsv").lines() {
            let [oid, name, kind, columns] = line.split('\t').collect::<Vec<_>>()[..] else { unreachable!("{line}") };
            let columns = columns.split(',').filter_map(|column| column.split_once(' '));
            let ty = |name| PgType::spelled(name).unwrap_or_else(|| PgType::named("text"));
            let columns = columns.map(|(name, type_name)| (name.to_owned(), ty(type_name))).collect();
            definitions.shapes.insert(name.to_owned(), Shape { oid: oid.parse().ok().zip(Some(kind)), columns });
        }
        let statements = Parser::parse_sql(&PostgreSqlDialect {}, include_str!("definitions.sql"));
        statements.expect("the definitions are SQL").into_iter().for_each(|statement| definitions.add(statement));
        definitions
    }

    fn add(&mut self, statement: Statement) {
        let ty = |written: &ast::DataType| PgType::declared(written).expect("the definitions use known types");
        match statement {
            Statement::CreateTable(table) => {
                let columns = table.columns.iter().map(|column| (column.name.value.clone(), ty(&column.data_type)));
                self.shapes.insert(table.name.to_string(), Shape { oid: None, columns: columns.collect() });
            }
            Statement::CreateView(view) => _ = self.views.insert(view.name.to_string(), *view.query),
            Statement::CreateFunction(function) => {
                let (Some(CreateFunctionBody::Return(body)), Some(ast::FunctionReturnType::DataType(returns))) =
                    (function.function_body, function.return_type)
                else {
                    unreachable!("{} has no RETURNS or no RETURN", function.name)
                };
                let parameter =
                    |it: &ast::OperateFunctionArg| (it.name.clone().expect("it is named").value, ty(&it.data_type));
                let parameters = function.args.iter().flatten().map(parameter).collect();
                let overloads = self.functions.entry(function.name.to_string()).or_default();
                overloads.push(Function { parameters, returns: ty(&returns), body });
            }
            other => unreachable!("{other} defines nothing"),
        }
    }

    /// The whole name of a relation that a client may read. A bare name is one of `pg_catalog`.
    pub fn relation(&self, name: &str) -> Option<String> {
        let whole = if name.contains('.') { name.to_owned() } else { format!("pg_catalog.{name}") };
        self.shapes.get(&whole).is_some_and(|shape| shape.oid.is_some()).then_some(whole)
    }
}
