//! Mutual TLS 1.3 with raw public keys (RFC 7250), checked against the roster's link keys.
//!
//! The roster's fingerprint and the digest of the rules are the application protocol's name, so the
//! handshake binds them.

use crate::Membership;
use ed25519_dalek::SigningKey;
use quinn_proto::crypto::{
    Session,
    rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use std::{collections::BTreeSet, sync::Arc, thread};
use tidewater_base::{Party, PublicKey, Roster};
use zeroize::Zeroizing;

/// The DER that precedes an Ed25519 key in SubjectPublicKeyInfo and in PKCS #8 (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Seeds TLS's generator in the background. That takes a tenth of a second, once in a process, which
/// the first handshake would otherwise spend.
pub fn seed_tls() {
    let draw = || aws_lc_rs::default_provider().secure_random.fill(&mut [0]);
    drop(thread::Builder::new().name("seed".into()).spawn(draw));
}

/// A link key, ready for the handshakes of one application protocol.
pub(crate) struct Credentials {
    protocol: Vec<u8>,
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
}

impl Credentials {
    pub fn new(link_key: &SigningKey, protocol: Vec<u8>) -> Self {
        // The only group is hybrid, so a recording stays secret while either half holds.
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
            ..aws_lc_rs::default_provider()
        });
        let private = Zeroizing::new([PRIVATE_PREFIX, link_key.as_bytes()].concat());
        let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&private[..]))
            .expect("any 32 bytes are an Ed25519 key");
        let public = [PUBLIC_PREFIX, link_key.verifying_key().as_bytes()].concat();
        let key = Arc::new(CertifiedKey::new(vec![public.into()], signer));
        Self { protocol, provider, key }
    }

    /// Accepts these keys.
    pub fn server(&self, allowed: BTreeSet<PublicKey>) -> Arc<QuicServerConfig> {
        let mut config = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(self.verifier(Some(allowed)))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = vec![self.protocol.clone()];
        config.send_tls13_tickets = 0;
        Arc::new(config.try_into().expect("the provider has QUIC's initial cipher"))
    }

    /// Accepts only these keys, or else any.
    pub fn client(&self, allowed: Option<BTreeSet<PublicKey>>) -> Arc<QuicClientConfig> {
        let key = Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone()));
        let mut config = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.verifier(allowed))
            .with_client_cert_resolver(key);
        config.alpn_protocols = vec![self.protocol.clone()];
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Arc::new(config.try_into().expect("the provider has QUIC's initial cipher"))
    }

    fn verifier(&self, allowed: Option<BTreeSet<PublicKey>>) -> Arc<LinkKeyVerifier> {
        Arc::new(LinkKeyVerifier { allowed, provider: self.provider.clone() })
    }
}

/// The handshakes of one roster's links.
pub(crate) struct Tls {
    roster: Arc<Roster>,
    me: Party,
    own: Credentials,
    /// The further keys that may answer a dial, each with its party.
    pub stand_ins: Vec<(Party, PublicKey)>,
}

impl Tls {
    pub fn new(Membership { roster, me, link_key, rules, .. }: &Membership) -> Self {
        let protocol = [b"tidewater 3 ", &roster.id().0[..], &rules.0].concat();
        Self {
            roster: roster.clone(),
            me: *me,
            own: Credentials::new(link_key, protocol),
            stand_ins: Vec::new(),
        }
    }

    /// Accepts any other member.
    pub fn server(&self) -> Arc<QuicServerConfig> {
        let others = self.roster.cards().iter().enumerate().filter(|(party, _)| *party != self.me);
        self.own.server(others.map(|(_, card)| card.link_key).collect())
    }

    /// Accepts only `party`.
    pub fn client(&self, party: Party) -> Arc<QuicClientConfig> {
        self.own.client(Some(self.keys().filter(|it| it.0 == party).map(|it| it.1).collect()))
    }

    fn keys(&self) -> impl Iterator<Item = (Party, PublicKey)> {
        let members = self.roster.cards().iter().map(|card| card.link_key).enumerate();
        members.chain(self.stand_ins.iter().copied())
    }

    /// The member at the other end of a finished handshake.
    pub fn peer(&self, session: &dyn Session) -> Option<Party> {
        let key = peer_key(session)?;
        self.keys().find(|it| it.1 == key).map(|it| it.0)
    }
}

/// The key at the other end of a finished handshake.
pub(crate) fn peer_key(session: &dyn Session) -> Option<PublicKey> {
    bare_key(session.peer_identity()?.downcast::<Vec<CertificateDer<'static>>>().ok()?.first()?)
}

fn bare_key(key: &[u8]) -> Option<PublicKey> {
    key.strip_prefix(PUBLIC_PREFIX)?.try_into().ok().map(PublicKey)
}

#[derive(Debug)]
struct LinkKeyVerifier {
    /// Without a list, any key will do.
    allowed: Option<BTreeSet<PublicKey>>,
    provider: Arc<CryptoProvider>,
}

impl LinkKeyVerifier {
    fn check_key(&self, key: &[u8]) -> Result<(), Error> {
        match bare_key(key) {
            Some(key) if self.allowed.as_ref().is_none_or(|keys| keys.contains(&key)) => Ok(()),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for LinkKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for LinkKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}

#[cfg(test)]
mod tests {
    use super::*;
    use quinn_proto::{Side, crypto::ClientConfig, transport_parameters::TransportParameters};
    use tidewater_base::{Digest, Identity};

    /// The group's number, and then the length of an ML-KEM-768 key and an X25519 key together.
    const HYBRID_SHARE: [u8; 4] = [0x11, 0xec, 0x04, 0xc0];
    /// The extension that lists the groups, with that one alone.
    const ONLY_GROUP: [u8; 8] = [0, 10, 0, 4, 0, 2, 0x11, 0xec];

    #[test]
    fn a_call_offers_the_hybrid_key_exchange_and_no_other() {
        let identity = Identity::for_tests(4, 1).remove(0);
        let tls = Tls::new(&Membership::new(&identity, vec![String::new(); 4], Digest::default()));
        let parameters = TransportParameters::read(Side::Client, &mut &[][..]).unwrap();
        let mut session = tls.client(1).start_session(1, "tidewater", &parameters).unwrap();
        let mut hello = Vec::new();
        session.write_handshake(&mut hello);
        let has = |part: &[u8]| hello.windows(part.len()).any(|window| window == part);
        assert!(has(&HYBRID_SHARE) && has(&ONLY_GROUP));
    }
}
