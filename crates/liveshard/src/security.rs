//! The settings of `serve` for credentials, TLS and limits on clients.

use std::{
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use liveshard_api::{ApiKeys, ServerOptions, TlsIdentity};
use liveshard_cli_support::arguments::{parse_duration, validate_secret};
use liveshard_peer_tls::TlsNetwork;
use liveshard_runtime::Runtime;

use crate::serve::resolve_address;

// Secrets are validated after parsing, because clap quotes a value that a value parser rejects.
#[derive(clap::Args)]
pub struct SecurityOptions {
    /// Key that clients must send, in the `api-key` header or as a bearer token
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    api_key: Option<String>,
    /// A second read-write key, for changing --api-key without downtime
    #[arg(
        long,
        value_name = "KEY",
        allow_hyphen_values = true,
        requires = "api_key"
    )]
    alt_api_key: Option<String>,
    /// Key that allows only reads
    #[arg(
        long,
        value_name = "KEY",
        allow_hyphen_values = true,
        requires = "api_key"
    )]
    read_only_api_key: Option<String>,
    /// Secret that signs the JWTs that clients may send instead of a key
    #[arg(
        long,
        value_name = "SECRET",
        allow_hyphen_values = true,
        requires = "api_key"
    )]
    jwt_secret: Option<String>,
    /// A second secret of JWTs, for changing --jwt-secret without downtime
    #[arg(
        long,
        value_name = "SECRET",
        allow_hyphen_values = true,
        requires = "jwt_secret"
    )]
    alt_jwt_secret: Option<String>,
    /// Secret of at least 32 bytes, the same on all nodes, that authenticates and encrypts peer traffic
    #[arg(long, value_name = "SECRET", allow_hyphen_values = true)]
    cluster_secret: Option<String>,
    /// Certificate chain in PEM format; REST and gRPC then accept only TLS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// Private key of --tls-cert in PEM format
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Allow addresses other than loopback without --api-key and --cluster-secret
    #[arg(long)]
    insecure: bool,
    /// Limit on REST and gRPC connections together
    #[arg(long, value_name = "COUNT", default_value_t = ServerOptions::default().max_connections)]
    max_connections: NonZeroUsize,
    /// Limit on the total body size of all unanswered requests
    #[arg(long, value_name = "BYTES", default_value_t = ServerOptions::default().max_inflight_body_bytes)]
    max_inflight_body_bytes: NonZeroUsize,
    /// Timeout for a TLS handshake, for request headers, and for an idle HTTP/1 connection
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value_t = ServerOptions::default().header_timeout.into())]
    header_timeout: humantime::Duration,
    /// Timeout for a request body, or for each part of a snapshot upload
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value_t = ServerOptions::default().body_timeout.into())]
    body_timeout: humantime::Duration,
    /// Age by which a gRPC client is asked to reconnect, so that new nodes get their share of clients
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value_t = ServerOptions::default().max_connection_age.into())]
    max_connection_age: humantime::Duration,
    /// Requests that take at least this long are logged, and listed at /profiler/slow_requests
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value_t = ServerOptions::default().slow_request_threshold.into())]
    slow_request_threshold: humantime::Duration,
}

impl SecurityOptions {
    /// Fails if a secret is invalid, or an address other than loopback lacks its credential.
    pub fn to_server_options(
        &self,
        http_address: &str,
        grpc_address: &str,
        peer_address: &str,
        max_open_files: usize,
    ) -> Result<ServerOptions> {
        for (flag, secret) in [
            ("--api-key", &self.api_key),
            ("--alt-api-key", &self.alt_api_key),
            ("--read-only-api-key", &self.read_only_api_key),
            ("--jwt-secret", &self.jwt_secret),
            ("--alt-jwt-secret", &self.alt_jwt_secret),
            ("--cluster-secret", &self.cluster_secret),
        ] {
            if let Some(secret) = secret {
                validate_secret(secret).with_context(|| format!("invalid {flag}"))?;
            }
        }
        for (flag, address, credential_flag, credential) in [
            ("--http-addr", http_address, "--api-key", &self.api_key),
            ("--grpc-addr", grpc_address, "--api-key", &self.api_key),
            (
                "--peer-addr",
                peer_address,
                "--cluster-secret",
                &self.cluster_secret,
            ),
        ] {
            ensure!(
                resolve_address(flag, address)?.all(|address| address.ip().is_loopback())
                    || credential.is_some()
                    || self.insecure,
                "{flag} {address} is not a loopback address, and anyone who reaches it could read and delete all data. \
                 Set {credential_flag}, or pass --insecure if the network is trusted"
            );
        }
        ensure!(
            !self.header_timeout.is_zero() && !self.body_timeout.is_zero(),
            "--header-timeout and --body-timeout must be greater than 0s"
        );
        ensure!(
            *self.max_connection_age >= Duration::from_secs(1),
            "--max-connection-age must be at least 1s"
        );
        let host_names = [http_address, grpc_address]
            .into_iter()
            .filter_map(|address| Some(address.rsplit_once(':')?.0.to_owned()));
        Ok(ServerOptions {
            api_keys: self.collect_api_keys()?,
            tls: self.load_tls_identity()?,
            allowed_host_names: (!self.insecure).then(|| host_names.collect()),
            max_connections: self.limit_connections(max_open_files),
            max_refused_connections: (max_open_files / 16)
                .min(ServerOptions::default().max_refused_connections),
            max_inflight_body_bytes: self.max_inflight_body_bytes,
            header_timeout: self.header_timeout.into(),
            body_timeout: self.body_timeout.into(),
            max_connection_age: self.max_connection_age.into(),
            slow_request_threshold: self.slow_request_threshold.into(),
        })
    }

    /// Keeps clients from taking the descriptors that files and peers need.
    fn limit_connections(&self, max_open_files: usize) -> NonZeroUsize {
        let limit = NonZeroUsize::new(max_open_files / 8 * 3).unwrap_or(NonZeroUsize::MIN);
        if limit < self.max_connections {
            tracing::warn!(
                "the limit of {max_open_files} open files reduces --max-connections to {limit}; \
                 raise it with `ulimit -Hn`, or LimitNOFILE= in systemd"
            );
        }
        limit.min(self.max_connections)
    }

    fn collect_api_keys(&self) -> Result<ApiKeys> {
        let mut keys = ApiKeys::default();
        if let Some(key) = &self.api_key {
            keys.add_read_write_key(key).context("invalid --api-key")?;
        }
        if let Some(key) = &self.alt_api_key {
            keys.add_read_write_key(key)
                .context("invalid --alt-api-key")?;
        }
        if let Some(key) = &self.read_only_api_key {
            keys.add_read_only_key(key)
                .context("invalid --read-only-api-key")?;
        }
        for (flag, secret) in [
            ("--jwt-secret", &self.jwt_secret),
            ("--alt-jwt-secret", &self.alt_jwt_secret),
        ] {
            if let Some(secret) = secret {
                keys.add_jwt_secret(secret)
                    .with_context(|| format!("invalid {flag}"))?;
            }
        }
        Ok(keys)
    }

    pub fn load_tls_identity(&self) -> Result<Option<TlsIdentity>> {
        let (Some(certificate_path), Some(key_path)) = (&self.tls_cert, &self.tls_key) else {
            return Ok(None);
        };
        // The value may be the PEM text of a key, so it is quoted only if it is a path.
        for (flag, path) in [("--tls-cert", certificate_path), ("--tls-key", key_path)] {
            path.metadata()
                .with_context(|| format!("cannot load {flag}; expected the path of a PEM file"))?;
        }
        let identity = TlsIdentity::from_pem_files(certificate_path, key_path);
        identity.map(Some).with_context(|| {
            format!("cannot load --tls-cert {certificate_path:?} with --tls-key {key_path:?}")
        })
    }

    /// Returns the modification times of the certificate and the key, after following links.
    pub fn read_tls_file_times(&self) -> [Option<SystemTime>; 2] {
        [&self.tls_cert, &self.tls_key].map(|path| path.as_ref()?.metadata().ok()?.modified().ok())
    }

    /// Returns `runtime` with its network protected by the cluster secret, if there is one.
    pub fn secure_network(&self, runtime: Runtime) -> Result<Runtime> {
        let Some(secret) = &self.cluster_secret else {
            return Ok(runtime);
        };
        let network = TlsNetwork::new(runtime.get_network().clone(), secret)
            .context("invalid --cluster-secret")?;
        Ok(runtime.with_network(Arc::new(network)))
    }
}
