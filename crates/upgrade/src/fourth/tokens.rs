//! The named tokens in `tokens.json`, which the second and third releases wrote without stamps.

use super::Logged;
use serde::Deserialize;
use tidewater_base::Digest;
use tidewater_evidence::OrderTag;

/// A named token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// What the audit log calls it.
    pub name: String,
    /// Some of `read`, `file` and `approve`.
    pub rights: Vec<String>,
    /// The digest of its secret, in the domain `tidewater 1 api token`.
    pub digest: Digest,
}

#[derive(Deserialize)]
struct File {
    tokens: Vec<Entry>,
    /// Oldest first. Each end of a token added one, and the ledger listed the newest.
    #[serde(default)]
    stamps: Vec<OrderTag>,
    /// Whether the file was begun from nothing, and had not been held against the ledger since.
    #[serde(default)]
    is_untried: bool,
}

#[derive(Deserialize)]
struct Entry {
    grant: Grant,
    digest: Digest,
}

#[derive(Deserialize)]
struct Grant {
    name: String,
    #[serde(default)]
    rights: Vec<String>,
}

/// The tokens in the text of a `tokens.json` that were in force. A file that lacks the ledger's stamp
/// is a backup, which may have some that were revoked since, so it has none.
pub fn tokens(text: &[u8], logged: &Logged) -> Result<Vec<Token>, serde_json::Error> {
    let File { tokens, stamps, is_untried } = serde_json::from_slice(text)?;
    let is_current = logged.listed("the tokens").is_none_or(|stamp| {
        // A bank's second folder begins a line of stamps of its own.
        let has_replaced = stamps.first().is_none_or(|first| stamp.in_line_of(*first) != stamp);
        stamps.contains(&stamp) || is_untried && has_replaced
    });
    let token = |Entry { grant: Grant { name, rights }, digest }| Token { name, rights, digest };
    Ok(tokens.into_iter().filter(|_| is_current).map(token).collect())
}
