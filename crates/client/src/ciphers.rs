//! The cryptography of the API's TLS, for server and client alike.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use x509_cert::{Certificate, der::Decode, name::RdnSequence};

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

/// Whether two subjects have the same attributes, however a tool spells their names. One that cannot be read is no
/// subject at all.
pub fn is_same_subject(one: &str, other: &str) -> bool {
    /// OpenSSL's names that the library lacks.
    const NAMES: [(&str, &str); 5] = [
        ("GN", "2.5.4.42"),
        ("organizationIdentifier", "2.5.4.97"),
        ("jurisdictionL", "1.3.6.1.4.1.311.60.2.1.1"),
        ("jurisdictionST", "1.3.6.1.4.1.311.60.2.1.2"),
        ("jurisdictionC", "1.3.6.1.4.1.311.60.2.1.3"),
    ];
    let attributes = |text: &str| {
        let mut is_escaped = false;
        let is_separator = |sign: char| {
            let is_plain = !std::mem::take(&mut is_escaped);
            is_escaped = is_plain && sign == '\\';
            is_plain && matches!(sign, ',' | '+')
        };
        let respell = |part: &str| {
            let (name, value) = part.split_once('=')?;
            let known = NAMES.iter().find(|(known, _)| *known == name);
            Some(format!("{}={value}", known.map_or(name, |(_, number)| number)))
        };
        let text: String =
            text.split_inclusive(is_separator).map(respell).collect::<Option<_>>()?;
        let parsed = text.parse::<RdnSequence>().ok()?;
        let names = parsed.iter().map(|name| {
            BTreeSet::from_iter(name.iter().map(|it| (it.oid, it.value.value().to_vec())))
        });
        Some(Vec::from_iter(names)).filter(|names| !names.is_empty())
    };
    attributes(one).is_some_and(|one| Some(one) == attributes(other))
}
