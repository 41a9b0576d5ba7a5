//! One signed-in client, whichever protocol it speaks. Statements go to the engine, but for those that ask about the
//! server itself.

use std::net::SocketAddr;
use std::sync::Arc;

use exact::{Result, Type, Value};
use language::{Argument, Command, Statement};
use session::{Description, Notices, Outcome, Rows, Session, User};
use tokio::sync::OwnedSemaphorePermit;

use crate::audit::{Entry, Label};
use crate::pg_catalog::{self, Contents, Mention};
use crate::ration::Room;
use crate::{Server, users};

pub struct Conversation {
    pub session: Session,
    server: Arc<Server>,
    client: SocketAddr,
    next_label: Option<Label>,
    _place: OwnedSemaphorePermit,
}

/// Statements, and the room that their syntax trees take.
pub struct Parsed {
    pub statements: Vec<Statement>,
    pub room: Room,
}

impl Conversation {
    pub fn open(server: &Arc<Server>, user: User, client: SocketAddr) -> Result<Conversation> {
        let place = server.admit_client()?;
        metrics::gauge!("whatif_connections").increment(1);
        let session = server.engine.session(user);
        Ok(Conversation { session, server: server.clone(), client, next_label: None, _place: place })
    }

    pub async fn parse(&self, text: &str) -> Result<Parsed> {
        let parsed = self.server.parsed.take(text.len()).await.and_then(|room| {
            let parse = || language::parse(text);
            let statements = if room.is_free() { parse() } else { tokio::task::block_in_place(parse) }?;
            Ok(Parsed { statements, room })
        });
        parsed.inspect_err(|error| Entry::unparsed(self.label(), error))
    }

    /// The protocol ends the entry, since a statement lasts until its last row is sent.
    pub fn record(&mut self, statement: &Statement) -> Entry {
        Entry::begin(self.next_label.take().unwrap_or_else(|| self.label()), statement)
    }

    /// Does for the next statement what can be done while nobody waits.
    pub fn expect_statement(&mut self) {
        self.next_label = self.next_label.take().or_else(|| Some(self.label()));
    }

    fn label(&self) -> Label {
        Label::new(&self.session.user().name, self.client)
    }

    pub async fn describe(&self, statement: &Statement, declared: &[Option<Type>]) -> Result<Description> {
        if !self.is_for_pg_catalog(statement).await {
            return self.session.describe(statement, declared).await;
        }
        let declared = (0..statement.placeholders).map(|index| declared.get(index).copied().flatten());
        let parameters: Vec<_> = declared.map(|ty| ty.unwrap_or(Type::Text)).collect();
        let rows = self
            .ask_pg_catalog(statement, parameters.iter().map(|&ty| Argument::Typed(Value::Null, ty)).collect())
            .await?;
        Ok(Description { parameters, fields: Some(rows.fields) })
    }

    pub async fn execute(
        &mut self,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<Outcome> {
        if let Command::User(change) = &statement.command {
            self.session.admit(&statement.command)?;
            users::change(self.server.engine.cluster(), self.session.user(), change).await?;
            Ok(Outcome::Done(users::tag(change.action).to_owned()))
        } else if self.is_for_pg_catalog(statement).await {
            self.ask_pg_catalog(statement, arguments.to_vec()).await.map(Outcome::Rows)
        } else {
            self.session.execute(statement, arguments, notices).await
        }
    }

    async fn ask_pg_catalog(&self, statement: &Statement, arguments: Vec<Argument>) -> Result<Rows> {
        self.session.admit(&statement.command)?;
        let engine = &self.server.engine;
        let query = pg_catalog::Query {
            text: statement.text.clone(),
            arguments,
            user: self.session.user().name.clone(),
            settings: self.session.settings(),
            contents: Contents { listing: engine.listing().await?, users: users::list(engine.cluster()).await? },
        };
        self.server.pg_catalog.answer(query).await
    }

    async fn is_for_pg_catalog(&self, statement: &Statement) -> bool {
        match pg_catalog::mention(statement) {
            Mention::None => false,
            Mention::Relations => true,
            Mention::Word => self.session.describe(statement, &[]).await.is_err(),
        }
    }
}

impl Drop for Conversation {
    fn drop(&mut self) {
        metrics::gauge!("whatif_connections").decrement(1);
    }
}
