//! From an open socket to a signed-in connection: TLS, the start-up message, SCRAM.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::BytesMut;
use exact::{Code, Error};
use futures::StreamExt;
use pgwire::api::auth::sasl::scram::ScramServerAuth;
use pgwire::messages::startup::{Authentication, Startup};
use pgwire::messages::{DecodeContext, Message};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::connection::Connection;
use super::rows::write_message;
use super::socket::Socket;
use super::{Result, Stop, violation};
use crate::access::{Access, DATABASE, Stream};
use crate::conversation::{Conversation, HangUpTest};
use crate::limits::{SIGN_IN_MESSAGE_BYTES_MAX, SIGN_IN_TIMEOUT};
use crate::lobby::Standing;
use crate::server::{ACCEPT_PAUSE, Arrival, Server, shutting_down};
use crate::users::Identity;

// What the first packet has in the place of a protocol version.
const CANCEL_REQUEST: u32 = 80877102;
const TLS_REQUEST: u32 = 80877103;
const GSS_REQUEST: u32 = 80877104;

const SCRAM: &str = "SCRAM-SHA-256";
const SCRAM_WITH_CHANNEL_BINDING: &str = "SCRAM-SHA-256-PLUS";
/// Start-up parameters with this prefix ask for extensions of the protocol.
const EXTENSION_PREFIX: &str = "_pq_.";

/// A socket whose start-up packet has been read.
struct Negotiated {
    stream: Box<dyn Stream>,
    is_encrypted: bool,
    packet: Vec<u8>,
}

/// Gives nothing if the client does not get in.
pub async fn greet(server: Arc<Server>, Arrival { stream, client, ticket }: Arrival) -> Option<Connection> {
    let hang_up_test = HangUpTest::of(&stream);
    let greeting = async {
        let Negotiated { stream, is_encrypted, packet } =
            negotiate(&server.access, Some(&server), stream).await.ok().flatten()?;
        ticket.set_standing(Standing::Speaking);
        let (mut socket, notices) = Socket::new(stream);
        match sign_in(&server, &mut socket, packet, is_encrypted, client, hang_up_test).await {
            Ok(conversation) => Some(Connection::new(server.clone(), socket, notices, conversation)),
            Err(reason) => {
                socket.close(reason).await;
                None
            }
        }
    };
    let greeting = ticket.unless_evicted(tokio::time::timeout(SIGN_IN_TIMEOUT, Box::pin(greeting)));
    server.draining.run_until_cancelled(greeting).await??.ok()?
}

/// For a node that drains. Its statements can still be cancelled.
pub async fn send_away(server: Arc<Server>, Arrival { stream, ticket, .. }: Arrival) {
    ticket.unless_evicted(refuse(&server.access, Some(&server), stream, &shutting_down().message)).await;
}

async fn refuse(access: &Access, server: Option<&Server>, stream: TcpStream, reason: &str) {
    let refusing = async {
        if let Ok(Some(Negotiated { stream, .. })) = negotiate(access, server, stream).await {
            Socket::new(stream).0.close(Error::new(Code::new(b"57P03"), reason).into()).await;
        }
    };
    _ = tokio::time::timeout(SIGN_IN_TIMEOUT, refusing).await;
}

/// For a node that cannot serve yet: ends every connection with this reason, until the future is dropped.
pub async fn turn_away(listener: TcpListener, access: &Access, reason: &str) {
    const CLIENTS_MAX: usize = 64;
    let clients = futures::stream::repeat(()).then(|()| listener.accept());
    let refusals = clients.for_each_concurrent(CLIENTS_MAX, |client| async {
        match client {
            Ok((stream, _)) => refuse(access, None, stream, reason).await,
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    });
    refusals.await;
}

/// Gives the start-up packet, unless the client only came to cancel or does not speak the protocol. Packets are read to
/// the byte, so that nothing sent before TLS can pass for something sent under it.
async fn negotiate(access: &Access, server: Option<&Server>, stream: TcpStream) -> Result<Option<Negotiated>> {
    let mut stream: Box<dyn Stream> = Box::new(stream);
    let mut is_encrypted = false;
    loop {
        let length = stream.read_u32().await? as usize;
        if !(8..=SIGN_IN_MESSAGE_BYTES_MAX).contains(&length) {
            return Ok(None);
        }
        let mut packet = vec![0; length - 4];
        stream.read_exact(&mut packet).await?;
        let words: Vec<u32> = packet.as_chunks().0.iter().take(3).map(|&word| u32::from_be_bytes(word)).collect();
        match (&words[..], &access.tls) {
            ([TLS_REQUEST], Some(tls)) if !is_encrypted => {
                stream.write_all(b"S").await?;
                stream = Box::new(tls.acceptor.accept(stream).await?);
                is_encrypted = true;
            }
            ([TLS_REQUEST | GSS_REQUEST], _) => stream.write_all(b"N").await?,
            (&[CANCEL_REQUEST, pid, secret], _) => {
                let backend = server.and_then(|server| server.backends.get(pid as i32));
                if let Some(backend) = backend.filter(|backend| backend.secret == secret as i32) {
                    backend.canceller.cancel();
                }
                return Ok(None);
            }
            _ => return Ok(Some(Negotiated { stream, is_encrypted, packet })),
        }
    }
}

async fn sign_in(
    server: &Arc<Server>,
    socket: &mut Socket,
    packet: Vec<u8>,
    is_encrypted: bool,
    client: SocketAddr,
    hang_up_test: HangUpTest,
) -> Result<Conversation> {
    let mut parameters = parameters(socket, &packet)?;
    let refusal = |message| Error::new(Code::new(b"28000"), message);
    let name = parameters.remove("user").ok_or_else(|| refusal("no user name in the start-up packet"))?;
    if !is_encrypted && !server.access.is_loopback() {
        return Err(refusal("this node demands TLS").with_hint("Connect with sslmode=verify-full.").into());
    }
    let identity = match server.access.trusted(server.engine.cluster(), &name).await {
        Some(identity) => identity,
        None => authenticate(server, socket, &name, is_encrypted, client).await?,
    };
    socket.send(Authentication::Ok);
    if let Some(database) = parameters.remove("database").filter(|name| !["", DATABASE].contains(&name.as_str())) {
        let error = Error::new(Code::new(b"3D000"), format!("database \"{database}\" does not exist"));
        return Err(error.with_hint(format!("The only database is \"{DATABASE}\".")).into());
    }
    // It would take each capture for a table, and its dump would pass for a backup.
    if parameters.get("application_name").is_some_and(|name| ["pg_dump", "pg_dumpall"].contains(&name.as_str())) {
        let hint = "A dump would lack captures, scenarios and distributions. Export rows with COPY … TO.";
        return Err(Error::unsupported("pg_dump").with_hint(hint).into());
    }
    let mut conversation = Conversation::open(server, identity, client, hang_up_test)?;
    let options = parameters.remove("options").unwrap_or_default();
    // Some drivers send this unasked, so it tells nothing of the user's dates.
    parameters.retain(|name, value| {
        !(name.eq_ignore_ascii_case("DateStyle") && value.replace(' ', "").eq_ignore_ascii_case("ISO,MDY"))
    });
    for (name, value) in command_line_settings(&options)?.into_iter().chain(parameters) {
        conversation.session.configure(&name, &value)?;
    }
    Ok(conversation)
}

/// Also tells a client that wants more than version 3.0 that it will not get it.
fn parameters(socket: &mut Socket, packet: &[u8]) -> Result<BTreeMap<String, String>> {
    let startup = Startup::decode_body(&mut BytesMut::from(packet), packet.len() + 4, &DecodeContext::default())
        .map_err(|_| violation("unsupported frontend protocol: this server speaks 3.0"))?;
    let (extensions, parameters): (BTreeMap<_, _>, _) =
        startup.parameters.into_iter().partition(|(name, _)| name.starts_with(EXTENSION_PREFIX));
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        write_message(b'v', &mut socket.output, |out| {
            out.extend(Startup::PROTOCOL_VERSION_3_0.to_be_bytes());
            out.extend((extensions.len() as i32).to_be_bytes());
            out.extend(extensions.keys().flat_map(|name| name.bytes().chain([0])));
        });
    }
    Ok(parameters)
}

/// The settings in `-c name=value --name=value`.
fn command_line_settings(options: &str) -> exact::Result<Vec<(String, String)>> {
    let words = command_line_words(options);
    let settings = words.iter().filter(|&word| word != "-c").map(|word| {
        let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        let (name, value) = setting.split_once('=').ok_or_else(|| {
            Error::new(Code::SYNTAX, format!("invalid command-line argument for server process: {word}"))
        })?;
        Ok((name.replace('-', "_"), value.to_owned()))
    });
    settings.collect()
}

/// Spaces part them, and a backslash makes any character that follows it a plain one.
fn command_line_words(options: &str) -> Vec<String> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        if character.is_ascii_whitespace() {
            words.push(String::new());
        } else {
            let plain = if character == '\\' { characters.next() } else { Some(character) };
            words.last_mut().expect("there is one from the start").extend(plain);
        }
    }
    words.retain(|word| !word.is_empty());
    words
}

async fn authenticate(
    server: &Server,
    socket: &mut Socket,
    name: &str,
    is_encrypted: bool,
    client: SocketAddr,
) -> Result<Identity> {
    let account = server.access.account(server.engine.cluster(), name).await?;
    let identity = account.identity(name);
    let mut scram = ScramServerAuth::new();
    // Some kinds of certificate have no hash to bind the channel with.
    let tls = server.access.tls.as_ref().filter(|_| is_encrypted);
    let can_bind = tls.is_some_and(|tls| scram.configure_certificate(&tls.certificate_pem).is_ok());
    let mechanisms = can_bind.then_some(SCRAM_WITH_CHANNEL_BINDING).into_iter().chain([SCRAM]);
    socket.send(Authentication::SASL(mechanisms.map(str::to_owned).collect()));

    let malformed = |_| Stop::Fatal(violation("malformed SCRAM message"));
    let first = socket.ask_for_password().await?.into_sasl_initial_response().map_err(malformed)?;
    let (challenge, scram) = scram
        .on_client_first_message_with_secret(&first.data.unwrap_or_default(), account.verifier.into_secret())
        .map_err(malformed)?;
    socket.send(Authentication::SASLContinue(challenge.into()));
    let proof = socket.ask_for_password().await?.into_sasl_response().map_err(malformed)?;
    let signature = server.access.throttle.attempt(name, client, || scram.on_client_final_message(&proof.data).ok())?;
    socket.send(Authentication::SASLFinal(signature.into()));
    Ok(identity)
}
