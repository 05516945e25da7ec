//! The credentials of clients: API keys, and JWTs that are signed with a secret.

use std::io;

use axum::http::{HeaderMap, header};
use jsonwebtoken::{Algorithm, DecodingKey, Validation, errors::ErrorKind};

use super::{
    grant::{Claims, Credential, Grant},
    guard::Refusal,
};

/// The tolerated clock difference for the claims `exp` and `nbf`, as in Qdrant.
const LEEWAY_SECONDS: u64 = 30;

/// What the headers of a request prove.
pub(super) enum Authentication {
    Complete,
    /// The token may be revoked, which only the check of its `value_exists` shows.
    Pending,
    Failed,
}

/// Without any key, requests need no credential.
#[derive(Clone, Default)]
pub struct ApiKeys {
    hashes: Vec<(blake3::Hash, Grant)>,
    jwt_secrets: Vec<DecodingKey>,
}

impl ApiKeys {
    pub fn add_read_write_key(&mut self, key: &str) -> io::Result<()> {
        self.add_key(key, Grant::Manage)
    }

    pub fn add_read_only_key(&mut self, key: &str) -> io::Result<()> {
        self.add_key(key, Grant::ReadAll)
    }

    /// Must follow the addition of the keys.
    pub fn add_jwt_secret(&mut self, secret: &str) -> io::Result<()> {
        if secret.is_empty() || self.find_grant(secret.as_bytes()) == Some(&Grant::ReadAll) {
            return Err(io::Error::other(
                "the secret must not be empty, and must differ from the read-only key",
            ));
        }
        (self.jwt_secrets)
            .push(DecodingKey::from_secret(secret.as_bytes()).map_err(io::Error::other)?);
        Ok(())
    }

    fn add_key(&mut self, key: &str, grant: Grant) -> io::Result<()> {
        if key.is_empty() || !key.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(io::Error::other(
                "expected one or more printable ASCII characters, without whitespace",
            ));
        }
        if self
            .find_grant(key.as_bytes())
            .is_some_and(|other| *other != grant)
        {
            return Err(io::Error::other(
                "the read-only key must differ from the read-write keys",
            ));
        }
        self.hashes.push((blake3::hash(key.as_bytes()), grant));
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub(super) fn authenticate_request(&self, headers: &HeaderMap) -> Authentication {
        if self.is_empty() {
            return Authentication::Complete;
        }
        match self.read_credential(headers) {
            Ok(credential) if credential.required_point.is_some() => Authentication::Pending,
            Ok(_) => Authentication::Complete,
            Err(_) => Authentication::Failed,
        }
    }

    fn find_grant(&self, key: &[u8]) -> Option<&Grant> {
        // `blake3::Hash` compares in constant time.
        let hash = blake3::hash(key);
        let entry = self.hashes.iter().find(|(expected, _)| *expected == hash);
        entry.map(|(_, grant)| grant)
    }

    pub(super) fn read_credential(&self, headers: &HeaderMap) -> Result<Credential, Refusal> {
        let key = find_key(headers).ok_or(Refusal::MissingKey)?;
        match self.find_grant(key) {
            Some(grant) => Ok(grant.clone().into()),
            None => self.decode_token(key),
        }
    }

    fn decode_token(&self, token: &[u8]) -> Result<Credential, Refusal> {
        let mut validation = Validation::new(Algorithm::HS256);
        validation.required_spec_claims.clear();
        (
            validation.leeway,
            validation.validate_nbf,
            validation.validate_aud,
        ) = (LEEWAY_SECONDS, true, false);
        for secret in &self.jwt_secrets {
            // An error names its cause only to the holder of a valid signature.
            let cause = match jsonwebtoken::decode::<serde_json::Value>(token, secret, &validation)
            {
                Ok(token) => match serde_json::from_value::<Claims>(token.claims) {
                    Ok(claims) => {
                        return (claims.into_credential())
                            .map_err(|error| Refusal::InvalidToken(error.to_string()));
                    }
                    Err(error) => error.to_string(),
                },
                Err(error) => match error.kind() {
                    ErrorKind::ExpiredSignature => "its `exp` has passed".into(),
                    ErrorKind::ImmatureSignature => "its `nbf` is in the future".into(),
                    ErrorKind::InvalidClaimFormat(name) => format!("its `{name}` is not a time"),
                    _ => continue,
                },
            };
            return Err(Refusal::InvalidToken(cause));
        }
        Err(Refusal::InvalidKey)
    }
}

fn find_key(headers: &HeaderMap) -> Option<&[u8]> {
    if let Some(key) = headers.get("api-key") {
        return Some(key.as_bytes());
    }
    let authorization = headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, key) = authorization.split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then_some(key.trim_start().as_bytes())
}
