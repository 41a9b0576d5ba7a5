//! Our statements, parsed and checked.
//!
//! [`parse`] turns text into [`Statement`]s without knowing any table. The caller fetches the relations that a
//! statement [mentions](Statement::relations), and a [`Binder`] then resolves names and types by PostgreSQL's rules.

mod alteration;
mod answer;
mod as_stored;
mod axis;
mod bind;
mod build;
mod combination;
mod constraint;
mod declaration;
mod external;
mod function;
mod late_names;
mod limits;
mod mention;
mod name_list;
mod parse;
mod places;
mod query;
mod relaxable;
mod rights;
mod scenario;
mod seal;
mod statement;
mod stored_literal;
mod syntax;
mod table;
mod what_if;

pub use alteration::{AlterTable, Alteration, CreateTableAs, Like, Written};
pub use answer::Answer;
pub use as_stored::{AsStored, CallSite};
pub use axis::{Axis, Coordinate, Reading, Ticks};
pub use bind::naming::{operands_of, unparenthesized};
pub use bind::overloads::Choices;
pub use bind::row_of_today::ROW_OF_TODAY;
pub use bind::types::declared as declared_type;
pub use bind::{
    Argument, Binder, Declared, Mark, PROPOSED, Relations, Report, Shown, Taken, Traceable, UniqueKey,
    column_name_of_type, fallback_column_name, own_column_name, refuses_a_misreading,
};
pub use constraint::{CheckText, DropIndex, KeyKind, ReferenceOptions, WrittenConstraint, WrittenRule};
pub use declaration::{Action, Class, Declaration, Definition, Domain, Parameter};
pub use external::{CatalogTable, CreateExternalTable, StoredAs, Whereabouts};
pub use function::{
    CreateFunction, FunctionCall, FunctionParameter, Returns, Signature, function_name, identity_of_texts, is_built_in,
    is_hidden_by_built_in, is_identity, ranks, split_at_defaults, trial, without_definitions,
};
pub use late_names::LateNames;
pub use mention::{Mention, Qualifier, Rewritten, Role};
pub use name_list::split_names;
pub use parse::{
    HasColumn, columns_written, identifiers, long_names, notice_of_truncation, parse, truncated, with_names_truncated,
};
pub use query::{FEEDS_NOTHING, Field, Query, feeding_nothing};
pub use relaxable::{Operator, OperatorKind, Relaxable, Wording, string_literal};
pub use rights::{Annotate, Granted, MembershipChange, Object, PUBLIC, Privilege, PrivilegeChange};
pub use scenario::{BoundChange, BoundMerge, BoundWrite, Change, Edit, Effect, JoinedChange, Returned, Scenario};
pub use seal::{sealed, without_seals};
pub use statement::{
    AlterCapture, Attribution, CloneCapture, Command, CopyFrom, CopyOptions, CopyTo, CreateCapture, CreateScenario,
    CreateTable, CreateView, CursorCommand, DropNames, Explain, Exploration, ForcedColumns, Format, Header, Kind,
    Layout, Named, Reload, Statement, Transaction, TransactionMode, UserAction, UserChange,
};
pub use stored_literal::with_literals_as_stored;
pub use syntax::{
    Condition, ConflictTarget, Insert, Name, Select, Step, StepId, TEMPORARY_SCHEMA, WhatIf, in_schema, is_temporary,
    quote, quote_relation, quote_with_schema,
};
pub use table::{Table, TableColumn};

/// For reading a text that the parser may refuse.
pub mod tokens {
    pub use crate::mention::name_behind_alias;
    pub use crate::parse::has_star;
    pub use crate::parse::tokens::{Positions, is_word, raw_tokens};
    pub use crate::syntax::{is_reserved, start};
}
