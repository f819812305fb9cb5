//! TLS for a client that is told which certificates to trust.
//!
//! `openssl req -x509` makes a self-signed certificate that also calls itself an authority. rustls
//! refuses that as a server's own, and ureq has no place for a verifier, so this does its TLS.

use crate::ciphers::{ciphers, validity};
use std::{
    io::{Read, Write},
    sync::Arc,
};
use tokio_rustls::rustls::{
    self, CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, RootCertStore,
    SignatureScheme, StreamOwned,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
    sign::{CertifiedKey, SingleCertAndKey},
};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport,
    TransportAdapter,
};

/// Wraps a client's `https` connections in TLS.
#[derive(Debug)]
pub(crate) struct Trusting(Arc<ClientConfig>);

impl Trusting {
    /// Trusts the certificates in a PEM file, each as an authority and as a server's own.
    pub fn new(pem: &[u8]) -> Result<Self, &'static str> {
        let trusted: Vec<_> = CertificateDer::pem_slice_iter(pem).flatten().collect();
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), ciphers())
            .build()
            .map_err(|_| "the file of trusted certificates has none in PEM form")?;
        let config = ClientConfig::builder_with_provider(ciphers())
            .with_safe_default_protocol_versions()
            .expect("the provider has ciphers for them")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier { trusted, usual }))
            .with_no_client_auth();
        Ok(Self(config.into()))
    }

    /// The same, which shows a client certificate. The PEM file has it, any intermediate ones, and its key.
    pub fn showing(self, pem: &[u8]) -> Result<Self, &'static str> {
        let unusable = "the client certificate's file must hold a certificate and its private key, in PEM form";
        let chain = CertificateDer::pem_slice_iter(pem).flatten().collect();
        let key = PrivateKeyDer::from_pem_slice(pem).map_err(|_| unusable)?;
        let own = CertifiedKey::from_der(chain, key, &ciphers()).map_err(|_| unusable)?;
        let mut config = Arc::unwrap_or_clone(self.0);
        config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(own));
        Ok(Self(config.into()))
    }
}

impl<In: Transport> Connector<In> for Trusting {
    type Out = Either<In, Secured>;

    fn connect(
        &self,
        to: &ConnectionDetails,
        plain: Option<In>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        let Some(plain) = plain else { return Ok(None) };
        if !to.needs_tls() {
            return Ok(Some(Either::A(plain)));
        }
        let host = to.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let name = ServerName::try_from(host).map_err(|_| ureq::Error::Tls("invalid host name"))?;
        let mut session = ClientConnection::new(self.0.clone(), name.to_owned())?;
        let mut socket = TransportAdapter::new(plain.boxed(), to.current_time.clone());
        socket.set_timeout(to.timeout);
        session.complete_io(&mut socket)?;
        let buffers =
            LazyBuffers::new(to.config.input_buffer_size(), to.config.output_buffer_size());
        Ok(Some(Either::B(Secured { stream: StreamOwned::new(session, socket).into(), buffers })))
    }
}

pub(crate) struct Secured {
    stream: Box<StreamOwned<ClientConnection, TransportAdapter>>,
    buffers: LazyBuffers,
}

impl std::fmt::Debug for Secured {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Secured").finish_non_exhaustive()
    }
}

impl Transport for Secured {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        self.stream.write_all(&self.buffers.output()[..amount])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        let amount = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(amount);
        Ok(amount > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct Verifier {
    trusted: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if !self.trusted.contains(own) {
            return self.usual.verify_server_cert(own, chain, name, ocsp, now);
        }
        // It needs no chain, but must still be for this host and this day.
        verify_server_name(&ParsedCertificate::try_from(own)?, name)?;
        let valid = validity(own).ok_or(CertificateError::BadEncoding)?;
        match now.as_secs() {
            now if now < *valid.start() => Err(CertificateError::NotValidYet.into()),
            now if now > *valid.end() => Err(CertificateError::Expired.into()),
            _ => Ok(ServerCertVerified::assertion()),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls12_signature(message, own, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls13_signature(message, own, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
