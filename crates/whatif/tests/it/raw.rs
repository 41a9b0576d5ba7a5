//! A client that sends whatever messages it is told to.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

/// A node that is silent for this long is stuck.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Raw<S> {
    pub stream: S,
    /// The process id and secret, with which a statement is cancelled.
    pub key: Vec<u8>,
}

impl Raw<TcpStream> {
    pub fn connect(address: &str) -> Raw<TcpStream> {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        Raw::sign_in(stream, "whatif", "whatif")
    }
}

impl<S: Read + Write> Raw<S> {
    pub fn sign_in(mut stream: S, user: &str, database: &str) -> Raw<S> {
        stream.write_all(&startup(user, database)).unwrap();
        let mut raw = Raw { stream, key: vec![] };
        loop {
            match raw.read().unwrap() {
                (b'K', key) => raw.key = key,
                (b'Z', _) => return raw,
                _ => {}
            }
        }
    }

    pub fn send(&mut self, messages: &[Vec<u8>]) {
        self.stream.write_all(&messages.concat()).unwrap();
    }

    pub fn read(&mut self) -> io::Result<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        self.stream.read_exact(&mut header)?;
        let mut body = vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
        self.stream.read_exact(&mut body)?;
        Ok((header[0], body))
    }

    /// Sends the messages, and gives the replies up to the one with the tag `last`. Errors are cut down to their
    /// SQLSTATE, and notices are left out.
    pub fn exchange(&mut self, messages: &[Vec<u8>], last: u8) -> Vec<String> {
        self.send(messages);
        let mut replies = vec![];
        loop {
            let (tag, body) = self.read().unwrap();
            let shown = match tag {
                b'N' => continue,
                b'E' => &body.split(|&byte| byte == 0).find(|field| field[0] == b'C').unwrap()[1..],
                _ => &body,
            };
            replies.push(format!("{} {}", tag as char, shown.escape_ascii()));
            if tag == last {
                return replies;
            }
        }
    }
}

pub fn packet(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn startup(user: &str, database: &str) -> Vec<u8> {
    packet(format!("\0\x03\0\0user\0{user}\0database\0{database}\0\0").as_bytes())
}

pub fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag], &packet(body)[..]].concat()
}

pub fn query(sql: &str) -> Vec<u8> {
    message(b'Q', format!("{sql}\0").as_bytes())
}

pub fn parse(name: &str, sql: &str, oids: &[u32]) -> Vec<u8> {
    let mut body = format!("{name}\0{sql}\0").into_bytes();
    body.extend((oids.len() as u16).to_be_bytes());
    body.extend(oids.iter().flat_map(|oid| oid.to_be_bytes()));
    message(b'P', &body)
}

/// With one format for all parameters and results.
pub fn bind(portal: &str, statement: &str, is_binary: bool, values: &[Option<&[u8]>]) -> Vec<u8> {
    let format = [0, 1, 0, is_binary.into()];
    let mut body = [format!("{portal}\0{statement}\0").as_bytes(), &format].concat();
    body.extend((values.len() as u16).to_be_bytes());
    for value in values {
        body.extend(value.map_or(-1, |value| value.len() as i32).to_be_bytes());
        body.extend(value.unwrap_or_default());
    }
    body.extend(format);
    message(b'B', &body)
}

/// Of a statement (`S`) or a portal (`P`), as is [`close`].
pub fn describe(kind: char, name: &str) -> Vec<u8> {
    message(b'D', format!("{kind}{name}\0").as_bytes())
}

pub fn close(kind: char, name: &str) -> Vec<u8> {
    message(b'C', format!("{kind}{name}\0").as_bytes())
}

pub fn execute(portal: &str, rows: i32) -> Vec<u8> {
    message(b'E', &[portal.as_bytes(), &[0], &rows.to_be_bytes()].concat())
}

pub fn sync() -> Vec<u8> {
    message(b'S', b"")
}
