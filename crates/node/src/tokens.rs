//! The API's tokens. Their files are read for each request, so a change needs no restart.

use crate::{
    Error, Folder,
    api::{FORMAT, Grant, NewToken},
    files::{self, Versioned},
};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use subtle::ConstantTimeEq;
use tidewater_base::Digest;

/// What the audit log calls the folder's own token.
pub(crate) const OWNER: &str = "owner";
/// What it calls the node, when that approves by a standing order.
pub(crate) const SCHEDULE: &str = "schedule";
/// What it calls the node, when that discards an old result.
pub(crate) const KEEP_RESULTS: &str = "keep_results";
/// No token may take these names, or its holder could pass for them in the audit log.
pub(crate) const RESERVED: [&str; 3] = [OWNER, SCHEDULE, KEEP_RESULTS];

/// The holder of a valid token.
#[derive(Clone)]
pub(crate) enum TokenHolder {
    /// It has the folder's own token, and so every right.
    Owner,
    Named(Grant),
}

#[derive(Default, Serialize, Deserialize)]
struct NamedTokens {
    tokens: Vec<NamedToken>,
}

#[derive(Serialize, Deserialize)]
struct NamedToken {
    grant: Grant,
    digest: Digest,
}

/// A token's hash, so that a comparison takes the same time whatever the lengths.
fn digest(token: &str) -> Digest {
    Digest::of("tidewater 1 api token", token)
}

impl Folder {
    /// Whose token this is, if anyone's.
    pub(crate) fn holder(&self, token: &str) -> Result<Option<TokenHolder>, Error> {
        let offered = digest(token);
        let is = |known: Digest| bool::from(known.0.ct_eq(&offered.0));
        let own = self.token();
        if own.as_ref().is_ok_and(|own| is(digest(own))) {
            return Ok(Some(TokenHolder::Owner));
        }
        match self.named()?.tokens.into_iter().find(|entry| is(entry.digest)) {
            Some(entry) => Ok(Some(TokenHolder::Named(entry.grant))),
            None => own.map(|_| None),
        }
    }

    pub(crate) fn grants(&self) -> Result<Vec<Grant>, Error> {
        Ok(self.named()?.tokens.into_iter().map(|entry| entry.grant).collect())
    }

    /// Makes a token, in place of any with that name.
    pub(crate) fn grant(&self, NewToken { grant, token }: &NewToken) -> Result<(), Error> {
        let mut named = self.named()?;
        let new = digest(token);
        named.tokens.retain(|entry| entry.grant.name != grant.name);
        let mut others = named.tokens.iter().map(|entry| entry.digest);
        if others.any(|other| other == new) || self.token().is_ok_and(|own| digest(&own) == new) {
            return Err(Error::file(self.named_path(), "another token has that secret"));
        }
        named.tokens.push(NamedToken { grant: grant.clone(), digest: new });
        self.set_named(named)
    }

    /// Ends a token, and says whether there was one.
    pub(crate) fn revoke(&self, name: &str) -> Result<bool, Error> {
        let mut named = self.named()?;
        let ended = named.tokens.extract_if(.., |entry| entry.grant.name == name).count();
        self.set_named(named)?;
        Ok(ended > 0)
    }

    fn named(&self) -> Result<NamedTokens, Error> {
        if !files::exists(&self.named_path())? {
            return Ok(NamedTokens::default());
        }
        crate::secrets::check_not_public(&self.named_path())?;
        Ok(files::read_json::<Versioned<NamedTokens>>(&self.named_path())?.body)
    }

    fn set_named(&self, body: NamedTokens) -> Result<(), Error> {
        files::write_json(&self.named_path(), &Versioned { format: FORMAT, body })
    }

    fn named_path(&self) -> PathBuf {
        self.path().join("tokens.json")
    }
}
