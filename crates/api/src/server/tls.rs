//! The certificate that the server presents to clients.

use std::{io, path::Path, sync::Arc};

use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::BYTE_ORDER_MARK;

#[derive(Clone)]
pub struct TlsIdentity {
    pub(super) acceptor: TlsAcceptor,
    /// The end of the first certificate's validity, in seconds since the Unix epoch.
    pub(super) expiry_time: i64,
}

impl TlsIdentity {
    pub fn from_pem_files(certificate_path: &Path, key_path: &Path) -> io::Result<Self> {
        // PEM errors quote the input, which may be key material, so they are not passed on.
        let chain = CertificateDer::pem_slice_iter(&read_pem_file(certificate_path)?)
            .collect::<Result<Vec<_>, _>>()
            .ok()
            .filter(|chain| !chain.is_empty())
            .ok_or_else(|| {
                io::Error::other("expected a certificate chain in PEM format, as ASCII or UTF-8")
            })?;
        let key = PrivateKeyDer::from_pem_slice(&read_pem_file(key_path)?).map_err(|_| {
            io::Error::other("expected an unencrypted private key in PEM format, as ASCII or UTF-8")
        })?;
        let (_, certificate) =
            x509_parser::parse_x509_certificate(&chain[0]).map_err(io::Error::other)?;
        let expiry_time = certificate.validity().not_after.timestamp();
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(io::Error::other)?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Self {
            acceptor: Arc::new(config).into(),
            expiry_time,
        })
    }
}

/// Removes byte order marks, because PEM parsers skip a section whose first line starts with one.
/// A chain that was concatenated from several files may have one before each certificate.
pub fn read_pem_file(path: &Path) -> io::Result<Vec<u8>> {
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace(BYTE_ORDER_MARK, "");
    Ok(text.into_bytes())
}
