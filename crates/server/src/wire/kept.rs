//! A statement that waits to be run. Its syntax tree is far larger than its text, and a client may leave it waiting
//! for ever, so the node keeps only so many trees, and parses the other statements again each time.

use std::sync::Arc;

use exact::Result;
use language::Statement;
use tokio::sync::OwnedSemaphorePermit;

use crate::Server;
use crate::conversation::Conversation;

pub enum Kept {
    Tree(Arc<Tree>),
    Text(String),
}

pub struct Tree {
    pub statement: Statement,
    _room: Option<OwnedSemaphorePermit>,
}

impl Kept {
    pub fn new(server: &Server, statement: Statement) -> Kept {
        match server.room_to_keep(statement.text.len()) {
            Some(room) => Kept::Tree(Arc::new(Tree { statement, _room: Some(room) })),
            None => Kept::Text(statement.text),
        }
    }

    pub fn text(&self) -> &str {
        match self {
            Kept::Tree(tree) => &tree.statement.text,
            Kept::Text(text) => text,
        }
    }

    pub async fn tree(&self, server: &Server, conversation: &Conversation) -> Result<Arc<Tree>> {
        let text = match self {
            Kept::Tree(tree) => return Ok(tree.clone()),
            Kept::Text(text) => text,
        };
        let room = server.admit_statement(text.len()).await?;
        let statement = conversation.parse(text)?.pop().expect("the text is that of one statement");
        Ok(Arc::new(Tree { statement, _room: room }))
    }
}
