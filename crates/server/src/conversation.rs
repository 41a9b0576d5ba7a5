//! One signed-in client, whichever protocol it speaks. Statements go to the engine, but for those that ask about the
//! server itself.

use std::net::SocketAddr;
use std::sync::Arc;

use engine::{Description, Notices, Outcome, Rows, Session, Transaction, User};
use exact::{Code, Error, Result, Type, Value};
use language::Statement;
use tokio::sync::OwnedSemaphorePermit;

use crate::Server;
use crate::audit::Entry;
use crate::limits::STATEMENT_BYTES_SMALL;
use crate::pg_catalog::{self, Mention};

pub struct Conversation {
    pub session: Session,
    server: Arc<Server>,
    user: User,
    client: SocketAddr,
    _place: OwnedSemaphorePermit,
}

impl Conversation {
    pub fn open(server: &Arc<Server>, user: User, client: SocketAddr) -> Result<Conversation> {
        let place = server.admit_client()?;
        metrics::gauge!("whatif_connections").increment(1);
        let session = server.engine.session(user.clone());
        Ok(Conversation { session, server: server.clone(), user, client, _place: place })
    }

    pub fn parse(&self, text: &str) -> Result<Vec<Statement>> {
        let parsed = match text.len() {
            ..=STATEMENT_BYTES_SMALL => language::parse(text),
            _ => tokio::task::block_in_place(|| language::parse(text)),
        };
        parsed.inspect_err(|error| Entry::unparsed(&self.user.name, self.client, error))
    }

    /// The protocol ends the entry, since a statement lasts until its last row is sent.
    pub fn record(&self, statement: &Statement) -> Entry {
        Entry::begin(&self.user.name, self.client, statement)
    }

    pub async fn describe(&self, statement: &Statement, declared: &[Option<Type>]) -> Result<Description> {
        if !self.is_for_pg_catalog(statement).await? {
            return self.session.describe(statement, declared).await;
        }
        let declared = (0..statement.placeholders).map(|index| declared.get(index).copied().flatten());
        let parameters: Vec<_> = declared.map(|ty| ty.unwrap_or(Type::Text)).collect();
        let nulls: Vec<_> = parameters.iter().map(|&ty| (Value::Null, ty)).collect();
        let rows = self.ask_pg_catalog(statement, &nulls).await?;
        Ok(Description { parameters, fields: Some(rows.fields) })
    }

    pub async fn execute(
        &mut self,
        statement: &Statement,
        parameters: &[(Value, Type)],
        notices: &Notices,
    ) -> Result<Outcome> {
        if self.is_for_pg_catalog(statement).await? {
            return self.ask_pg_catalog(statement, parameters).await.map(Outcome::Rows);
        }
        self.session.execute(statement, parameters, notices).await
    }

    async fn ask_pg_catalog(&self, statement: &Statement, parameters: &[(Value, Type)]) -> Result<Rows> {
        let query = pg_catalog::Query {
            text: statement.text.clone(),
            parameters: parameters.to_vec(),
            user: self.user.name.clone(),
            settings: self.session.settings(),
            listing: self.server.engine.listing().await?,
        };
        self.server.pg_catalog.answer(query).await
    }

    async fn is_for_pg_catalog(&self, statement: &Statement) -> Result<bool> {
        let diverted = match pg_catalog::mention(statement) {
            Mention::None => false,
            Mention::Relations => true,
            Mention::Word => self.session.describe(statement, &[]).await.is_err(),
        };
        if diverted && self.session.transaction() == Transaction::Failed {
            let message = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::new(Code::new(b"25P02"), message));
        }
        Ok(diverted)
    }
}

impl Drop for Conversation {
    fn drop(&mut self) {
        metrics::gauge!("whatif_connections").decrement(1);
    }
}
