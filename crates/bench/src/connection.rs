//! A blocking client for PostgreSQL's simple query protocol.
//!
//! The usual clients hide two things that checks need: the type of each column of a text result, and a way to stop
//! waiting for a server that has frozen, look around, and then wait some more.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use oracle::Oracle;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{ErrorFields, Message};
use postgres_protocol::message::frontend;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::{Answer, Failure, Outcome};

/// A server that says nothing for this long is taken for stuck, unless the caller sets its own timeout.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(600);
pub(crate) const SILENCE: &str = "the server did not answer in time";
const READ_BYTES: usize = 64 << 10;
const COPY_CHUNK_BYTES: usize = 1 << 20;

/// Who connects, and how.
#[derive(Clone)]
pub struct Login {
    pub user: String,
    pub database: String,
    pub password: Option<String>,
    /// The authority to trust, and the name to expect if it is not the host's.
    tls: Option<(Arc<ClientConfig>, Option<String>)>,
}

/// The administrator of a node on loopback.
impl Default for Login {
    fn default() -> Self {
        Login { user: "whatif".into(), database: "whatif".into(), password: None, tls: None }
    }
}

impl Login {
    /// Another user's, without TLS.
    pub fn new(user: &str, password: Option<&str>) -> Login {
        Login { user: user.into(), password: password.map(str::to_owned), ..Login::default() }
    }

    /// Demands TLS, with a certificate signed by one in the PEM file `authority`.
    pub fn with_tls(self, authority: &Path, server_name: Option<String>) -> Result<Login> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_file_iter(authority)? {
            roots.add(certificate?)?;
        }
        #[expect(deprecated, reason = "ring is the one provider that the workspace builds")]
        let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        Ok(Login { tls: Some((Arc::new(config), server_name)), ..self })
    }
}

trait Stream: Read + Write + Send {
    fn set_timeout(&self, timeout: Duration) -> io::Result<()>;
}

impl Stream for TcpStream {
    fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.set_read_timeout(Some(timeout)).and(self.set_write_timeout(Some(timeout)))
    }
}

impl Stream for UnixStream {
    fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.set_read_timeout(Some(timeout)).and(self.set_write_timeout(Some(timeout)))
    }
}

impl Stream for StreamOwned<ClientConnection, TcpStream> {
    fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.sock.set_timeout(timeout)
    }
}

pub struct Connection {
    stream: Box<dyn Stream>,
    block: Box<[u8]>,
    received: BytesMut,
    /// What has arrived of the statement under way.
    pending: Outcome,
    /// The types of the parameters of the last statement that was described.
    parameter_oids: Vec<u32>,
    /// The notices of the last statement.
    pub notices: Vec<String>,
}

impl Connection {
    /// Connects to `HOST:PORT`, giving each step of signing in `timeout`.
    pub fn open(address: &str, login: &Login, timeout: Duration) -> Result<Connection> {
        let mut tcp = dial(address, timeout)?;
        let Some((config, name)) = &login.tls else { return Connection::sign_in(Box::new(tcp), login) };
        ensure!(offers_tls(&mut tcp)?, "{address} does not offer TLS");
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(name.as_deref().unwrap_or(host).to_owned())?;
        Connection::sign_in(Box::new(StreamOwned::new(ClientConnection::new(config.clone(), name)?, tcp)), login)
    }

    /// Succeeds if a process answers at `address`. The kernel of a frozen one would still accept the connection.
    pub fn probe(address: &str, timeout: Duration) -> Result<()> {
        offers_tls(&mut dial(address, timeout)?).map(drop)
    }

    pub fn to_oracle(oracle: &Oracle) -> Result<Connection> {
        let login = Login { user: oracle::SUPERUSER.into(), database: "postgres".into(), ..Login::default() };
        Connection::sign_in(Box::new(UnixStream::connect(oracle.socket())?), &login)
    }

    /// How long the server may stay silent before [`Connection::receive`] returns and [`Connection::run`] fails.
    pub fn set_timeout(&mut self, timeout: Duration) -> Result<()> {
        Ok(self.stream.set_timeout(timeout)?)
    }

    /// Runs statements and returns the last rows or the error. The outer error means that the connection is lost.
    pub fn run(&mut self, sql: &str) -> Result<Outcome> {
        self.send(sql)?;
        self.receive()?.context(SILENCE)
    }

    /// Runs statements that should succeed.
    pub fn execute(&mut self, sql: &str) -> Result<Answer> {
        self.run(sql)?.with_context(|| format!("running {sql:.2000}"))
    }

    /// The columns that a query would have, with no rows. It is neither planned nor run, so no value can fail it.
    pub fn describe(&mut self, sql: &str) -> Result<Answer> {
        self.try_to_describe(sql)?.with_context(|| format!("describing {sql:.2000}"))
    }

    /// The types that the server gives to a query's parameters, or none if it refuses the query.
    pub fn parameter_types(&mut self, sql: &str) -> Result<Option<Vec<u32>>> {
        Ok(self.try_to_describe(sql)?.ok().map(|_| self.parameter_oids.clone()))
    }

    /// Like [`Connection::run`], for one statement with parameters. Their values are text, and their types the server's affair.
    pub fn run_bound(&mut self, sql: &str, values: &[Option<String>]) -> Result<Outcome> {
        let put = |value: &Option<String>, out: &mut BytesMut| {
            out.extend_from_slice(value.as_deref().unwrap_or_default().as_bytes());
            Ok(if value.is_some() { IsNull::No } else { IsNull::Yes })
        };
        self.write(|out| {
            frontend::parse("", sql, [], out)?;
            frontend::bind("", "", [], values, put, [], out).map_err(|_| io::Error::other("a value is too long"))?;
            frontend::describe(b'P', "", out)?;
            frontend::execute("", 0, out)?;
            frontend::sync(out);
            Ok(())
        })?;
        self.receive()?.context(SILENCE)
    }

    fn try_to_describe(&mut self, sql: &str) -> Result<Outcome> {
        self.write(|out| {
            frontend::parse("", sql, [], out)?;
            frontend::describe(b'S', "", out)?;
            frontend::sync(out);
            Ok(())
        })?;
        self.receive()?.context(SILENCE)
    }

    /// Runs `COPY table FROM STDIN` on `csv`.
    pub fn copy(&mut self, table: &str, csv: &[u8]) -> Result<Outcome> {
        self.send(&format!("COPY {table} FROM STDIN (FORMAT csv)"))?;
        for chunk in csv.chunks(COPY_CHUNK_BYTES) {
            self.write(|out| frontend::CopyData::new(chunk).map(|data| data.write(out)))?;
        }
        self.write(|out| {
            frontend::copy_done(out);
            Ok(())
        })?;
        self.receive()?.context(SILENCE)
    }

    pub fn send(&mut self, sql: &str) -> Result<()> {
        self.notices.clear();
        self.write(|out| frontend::query(sql, out))
    }

    /// The outcome of what was sent, or `None` if the server has fallen silent: then it may be called again.
    pub fn receive(&mut self) -> Result<Option<Outcome>> {
        while let Some(message) = self.read()? {
            match (message, &mut self.pending) {
                (Message::RowDescription(body), pending) => {
                    let (names, type_oids) = body.fields().map(|f| Ok((f.name().to_owned(), f.type_oid()))).unzip()?;
                    *pending = Ok(Answer { names, type_oids, rows: Vec::new() });
                }
                (Message::DataRow(body), Ok(answer)) => {
                    let text = |range| String::from_utf8_lossy(&body.buffer()[range]).into_owned();
                    answer.rows.push(body.ranges().map(|range| Ok(range.map(text))).collect()?);
                }
                (Message::ParameterDescription(body), _) => self.parameter_oids = body.parameters().collect()?,
                (Message::ErrorResponse(body), pending) => *pending = Err(failure(body.fields())?),
                (Message::NoticeResponse(body), _) => self.notices.push(failure(body.fields())?.message),
                (Message::ReadyForQuery(_), pending) => {
                    return Ok(Some(std::mem::replace(pending, Ok(Answer::default()))));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn sign_in(stream: Box<dyn Stream>, login: &Login) -> Result<Connection> {
        let mut this = Connection {
            stream,
            block: vec![0; READ_BYTES].into(),
            received: BytesMut::new(),
            pending: Ok(Answer::default()),
            parameter_oids: Vec::new(),
            notices: Vec::new(),
        };
        this.write(|out| frontend::startup_message([("user", &*login.user), ("database", &*login.database)], out))?;
        let password = login.password.as_deref().unwrap_or_default();
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            match this.read()?.context(SILENCE)? {
                Message::AuthenticationSasl(_) => {
                    ensure!(login.password.is_some(), "the server demands a password");
                    this.write(|out| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out))?;
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    this.write(|out| frontend::sasl_response(scram.message(), out))?;
                }
                Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
                Message::ErrorResponse(body) => bail!(failure(body.fields())?),
                Message::ReadyForQuery(_) => break,
                _ => {}
            }
        }
        this.set_timeout(DEFAULT_PATIENCE)?;
        Ok(this)
    }

    fn write(&mut self, encode: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> Result<()> {
        let mut message = BytesMut::new();
        encode(&mut message)?;
        self.stream.write_all(&message)?;
        Ok(self.stream.flush()?)
    }

    fn read(&mut self) -> Result<Option<Message>> {
        loop {
            if let Some(message) = Message::parse(&mut self.received)? {
                return Ok(Some(message));
            }
            match self.stream.read(&mut self.block) {
                Ok(0) => bail!("the server closed the connection"),
                Ok(bytes) => self.received.extend_from_slice(&self.block[..bytes]),
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => return Ok(None),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => bail!(error),
            }
        }
    }
}

fn dial(address: &str, timeout: Duration) -> Result<TcpStream> {
    let socket = address.to_socket_addrs()?.next().with_context(|| format!("{address} has no address"))?;
    let tcp = TcpStream::connect_timeout(&socket, timeout)?;
    tcp.set_nodelay(true)?;
    tcp.set_timeout(timeout)?;
    Ok(tcp)
}

fn offers_tls(tcp: &mut TcpStream) -> Result<bool> {
    let (mut request, mut reply) = (BytesMut::new(), [0]);
    frontend::ssl_request(&mut request);
    tcp.write_all(&request)?;
    tcp.read_exact(&mut reply)?;
    Ok(reply == *b"S")
}

fn failure(mut fields: ErrorFields) -> io::Result<Failure> {
    let mut failure = Failure::default();
    while let Some(field) = fields.next()? {
        let value = String::from_utf8_lossy(field.value_bytes()).into_owned();
        match field.type_() {
            b'C' => failure.code = value,
            b'M' => failure.message = value,
            b'H' => failure.hint = Some(value),
            _ => {}
        }
    }
    Ok(failure)
}
