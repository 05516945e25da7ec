//! A [`Network`] whose connections are authenticated and encrypted with the cluster secret.
//!
//! Every node derives the same Ed25519 key and self-signed certificate from the secret, and trusts
//! only that certificate. The rest is standard mutual TLS 1.3. See `journal/decisions/security.md`.

mod connection;

use std::{error::Error, io, sync::Arc};

use async_trait::async_trait;
use liveshard_runtime::{Connection, Listener, Network};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        crypto::{CryptoProvider, aws_lc_rs},
        pki_types::{PrivateKeyDer, ServerName},
        server::WebPkiClientVerifier,
        version::TLS13,
    },
};

use crate::connection::{TlsConnection, explain_tls_error};

/// Anyone who reaches the peer port gets the public key and can test guesses offline.
const MIN_SECRET_BYTES: usize = 32;

/// These two constants are part of the peer protocol: all nodes must derive the same certificate.
const KEY_DERIVATION_CONTEXT: &str = "liveshard peer TLS Ed25519 seed, version 1";
const CERTIFICATE_NAME: &str = "peer.liveshard.invalid";

/// The PKCS #8 encoding of an Ed25519 key is this prefix and the seed (RFC 8410, section 10.3).
const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct TlsNetwork {
    network: Arc<dyn Network>,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl TlsNetwork {
    /// Wraps `network`. Fails if `cluster_secret` is too short.
    pub fn new(network: Arc<dyn Network>, cluster_secret: &str) -> io::Result<Self> {
        if cluster_secret.len() < MIN_SECRET_BYTES {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!(
                    "the cluster secret has {} bytes, but the minimum is {MIN_SECRET_BYTES}; \
                     generate one with `openssl rand -hex 32`",
                    cluster_secret.len()
                ),
            ));
        }
        let (server, client) =
            build_tls_configs(cluster_secret).expect("every seed is a valid Ed25519 key");
        Ok(Self {
            network,
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
        })
    }
}

fn build_tls_configs(cluster_secret: &str) -> Result<(ServerConfig, ClientConfig), Box<dyn Error>> {
    let seed = blake3::derive_key(KEY_DERIVATION_CONTEXT, cluster_secret.as_bytes());
    let key = PrivateKeyDer::Pkcs8([ED25519_PKCS8_PREFIX, &seed].concat().into());
    let certificate = rcgen::CertificateParams::new([CERTIFICATE_NAME.to_owned()])?
        .self_signed(&rcgen::KeyPair::try_from(&key)?)?;
    let chain = vec![certificate.der().clone()];
    let mut roots = RootCertStore::empty();
    roots.add(certificate.into())?;
    let roots = Arc::new(roots);
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..aws_lc_rs::default_provider()
    });

    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.clone(), key.clone_key())?;
    // All nodes share one name, so a session ticket would mostly be offered to the wrong node.
    server.send_tls13_tickets = 0;
    let client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)?;
    Ok((server, client))
}

#[async_trait]
impl Network for TlsNetwork {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(TlsListener {
            listener: self.network.listen(address).await?,
            acceptor: self.acceptor.clone(),
        }))
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>> {
        self.network.resolve_address(address).await
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let name = ServerName::try_from(CERTIFICATE_NAME).expect("the name is a valid DNS name");
        let socket = self.network.connect(address).await?;
        let handshake = self.connector.connect(name, socket);
        let stream = handshake.await.map_err(explain_tls_error)?;
        Ok(Box::new(TlsConnection::Established(stream.into())))
    }
}

struct TlsListener {
    listener: Box<dyn Listener>,
    acceptor: TlsAcceptor,
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Connection>> {
        let handshake = self.acceptor.accept(self.listener.accept().await?);
        Ok(Box::new(TlsConnection::Accepting(handshake)))
    }

    fn get_local_address(&self) -> String {
        self.listener.get_local_address()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node with another secret rejects the server first, so this client trusts the server.
    #[tokio::test]
    async fn server_authenticates_its_client() {
        for client_secret in ["secret", "other"] {
            let (server, mut client) = build_tls_configs("secret").unwrap();
            let (_, identity) = build_tls_configs(client_secret).unwrap();
            client.client_auth_cert_resolver = identity.client_auth_cert_resolver;
            let (server_socket, client_socket) = tokio::io::duplex(1 << 16);
            let name = ServerName::try_from(CERTIFICATE_NAME).unwrap();
            let (result, _) = tokio::join!(
                TlsAcceptor::from(Arc::new(server)).accept(server_socket),
                TlsConnector::from(Arc::new(client)).connect(name, client_socket),
            );
            assert_eq!(result.is_ok(), client_secret == "secret");
        }
    }
}
