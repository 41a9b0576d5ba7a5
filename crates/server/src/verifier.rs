//! What is kept of a password: SCRAM-SHA-256's verifier (RFC 5802), which can check it but not stand in for it.

use base64::prelude::{BASE64_STANDARD, Engine};
use exact::{Code, Error, Result};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};
use serde::{Deserialize, Serialize};

const SALT_BYTES: usize = 16;
/// Each request over HTTP pays for them.
const ITERATIONS_MAX: usize = 16 * SCRAM_ITERATIONS;

/// It has no `Debug`, so that it cannot stray into a log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Verifier {
    salt: Vec<u8>,
    iterations: usize,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

impl Verifier {
    /// With a fresh salt.
    pub fn new(password: &str) -> Verifier {
        Verifier::derive(password, rand::random::<[u8; SALT_BYTES]>().to_vec(), SCRAM_ITERATIONS)
    }

    /// From what follows `PASSWORD`. psql's `\password` sends a verifier there, so that the password never travels.
    pub fn from_statement(text: &str) -> Result<Verifier> {
        let Some(fields) = text.strip_prefix("SCRAM-SHA-256$") else {
            // SASLprep leaves some characters out, such as soft hyphens.
            let is_empty = || Error::new(Code::BAD_ARGUMENT, "the password has only characters that do not count");
            return Some(Verifier::new(text)).filter(|verifier| !verifier.matches("")).ok_or_else(is_empty);
        };
        let read = || {
            let [iterations, salt, stored_key, server_key] = fields.split([':', '$']).collect::<Vec<_>>()[..] else {
                return None;
            };
            let bytes = |text| BASE64_STANDARD.decode(text).ok().filter(|bytes| (1..=64).contains(&bytes.len()));
            let iterations = iterations.parse().ok().filter(|count| (1..=ITERATIONS_MAX).contains(count))?;
            Some(Verifier {
                salt: bytes(salt)?,
                iterations,
                stored_key: bytes(stored_key)?,
                server_key: bytes(server_key)?,
            })
        };
        read().ok_or_else(|| Error::new(Code::BAD_ARGUMENT, "invalid SCRAM verifier"))
    }

    /// One that no password matches, with the same salt each time for the same name.
    pub fn decoy(key: &[u8; 32], name: &str) -> Verifier {
        let salt = blake3::keyed_hash(key, name.as_bytes()).as_bytes()[..SALT_BYTES].to_vec();
        let random = || rand::random::<[u8; 32]>().to_vec();
        Verifier { salt, iterations: SCRAM_ITERATIONS, stored_key: random(), server_key: random() }
    }

    /// Whether this is the password.
    pub fn matches(&self, password: &str) -> bool {
        let tried = Verifier::derive(password, self.salt.clone(), self.iterations);
        // These hashes compare in constant time.
        blake3::hash(&tried.stored_key) == blake3::hash(&self.stored_key)
    }

    fn derive(password: &str, salt: Vec<u8>, iterations: usize) -> Verifier {
        let salted = gen_salted_password(password, &salt, iterations).expect("the count of iterations is in range");
        match ScramSecret::verifier_from_salted_password(salt, salted, iterations) {
            ScramSecret::Verifier { salt, iterations, stored_key, server_key } => {
                Verifier { salt, iterations, stored_key, server_key }
            }
            ScramSecret::SaltedPassword { .. } => unreachable!("a verifier was asked for"),
        }
    }

    /// In the form in which `pgwire` checks a SCRAM proof.
    pub fn into_secret(self) -> ScramSecret {
        let Verifier { salt, iterations, stored_key, server_key } = self;
        ScramSecret::Verifier { salt, iterations, stored_key, server_key }
    }
}
