//! The cryptography of the API's TLS, for server and client alike.

use std::{ops::RangeInclusive, sync::Arc};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use x509_cert::{Certificate, der::Decode};

/// Unlike the links between nodes, these have no post-quantum key exchange.
#[allow(deprecated, reason = "it is deprecated only for that lack")]
pub fn ciphers() -> Arc<CryptoProvider> {
    ring::default_provider().into()
}

/// When a certificate in DER form is valid, in seconds since the Unix epoch.
pub fn validity(certificate: &[u8]) -> Option<RangeInclusive<u64>> {
    let parsed = Certificate::from_der(certificate).ok()?;
    let validity = parsed.tbs_certificate().validity();
    let from = validity.not_before.to_unix_duration();
    let to = validity.not_after.to_unix_duration();
    Some(from.as_secs()..=to.as_secs())
}

/// The subject of a certificate in DER form, spelled as RFC 4514 says, as in `CN=Anna,O=Alder`.
pub fn subject(certificate: &[u8]) -> Option<String> {
    Some(Certificate::from_der(certificate).ok()?.tbs_certificate().subject().to_string())
}
