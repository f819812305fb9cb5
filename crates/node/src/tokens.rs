//! The API's tokens. Their files are read for each request, so a change needs no restart.
//!
//! A restored `tokens.json` may have tokens that were ended since. So each end gives it a new
//! [stamp](crate::stamps), and a file that lacks the log's has no token from before the node started.

use crate::{
    Error, Folder,
    api::{FORMAT, Grant, NewToken, Right},
    files::{self, Versioned},
    hub::Hub,
    mandate::TokenHolder,
};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};
use subtle::ConstantTimeEq;
use tidewater_base::{Digest, fresh_entropy};
use tidewater_protocol::{OrderTag, session::Stamped};

/// What the audit log calls whoever opens `admin.sock`.
pub(crate) const OWNER: &str = "owner";
/// What it calls the node, when that approves by a standing order.
pub(crate) const SCHEDULE: &str = "schedule";
/// What it calls the node, when that discards an old result.
pub(crate) const KEEP_RESULTS: &str = "keep_results";
/// No token may take these names, or its holder could pass for them in the audit log.
pub(crate) const RESERVED: [&str; 3] = [OWNER, SCHEDULE, KEEP_RESULTS];

#[derive(Default, Serialize, Deserialize)]
struct NamedTokens {
    tokens: Vec<NamedToken>,
    /// Oldest first.
    #[serde(default)]
    stamps: Vec<OrderTag>,
    /// Whether this file was begun from nothing, and has not been held against the log since.
    #[serde(default)]
    is_untried: bool,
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

fn path_in(folder: &Folder) -> PathBuf {
    folder.path().join("tokens.json")
}

/// Fails if the node could not read the named tokens, and so would take none of them.
pub fn check_tokens(folder: &Folder) -> Result<(), Error> {
    NamedTokens::read(folder).map(drop)
}

impl NamedTokens {
    fn read(folder: &Folder) -> Result<Self, Error> {
        let path = path_in(folder);
        if !files::exists(&path)? {
            return Ok(Self { is_untried: true, ..Self::default() });
        }
        crate::secrets::check_not_public(&path)?;
        Ok(files::read_json::<Versioned<Self>>(&path)?.body)
    }

    fn stamp(&mut self) {
        let stamp = OrderTag::of(&fresh_entropy());
        self.stamps.push(self.stamps.first().map_or(stamp, |first| stamp.in_line_of(*first)));
    }

    /// Whether a stamp is from the file that this one took the place of, as in a bank's old folder.
    fn has_replaced(&self, stamp: OrderTag) -> bool {
        self.is_untried && self.stamps.first().is_none_or(|first| stamp.in_line_of(*first) != stamp)
    }
}

/// A node's tokens. Hold [`Hub::writing`] to change them.
pub(crate) struct Tokens<'a> {
    hub: &'a Hub,
    /// Whether the node has learnt the log's stamp since it started.
    is_confirmed: bool,
    logged: Option<OrderTag>,
}

impl<'a> Tokens<'a> {
    pub fn of(hub: &'a Hub) -> Self {
        let view = hub.view();
        let is_current = view.engine.active || view.has_left();
        let is_confirmed = is_current || view.orders.stamps.contains_key(&Stamped::Tokens);
        Self {
            hub,
            is_confirmed,
            logged: view.logged_stamp(Stamped::Tokens).filter(|_| is_current),
        }
    }

    /// Whose token this is, if anyone's.
    pub fn holder(&self, token: &str) -> Result<Option<TokenHolder>, Error> {
        let offered = digest(token);
        let is = |known: Digest| bool::from(known.0.ct_eq(&offered.0));
        let own = self.hub.folder.token();
        if own.as_ref().is_ok_and(|own| is(digest(own))) {
            let rights = [Right::Read, Right::File, Right::Approve].into();
            return Ok(Some(TokenHolder::Named(Grant { name: "token".into(), rights })));
        }
        // A backup's tokens are called ended only once that is on disk.
        let stored = self.stored()?;
        let is_sure = self.is_confirmed && self.lacked_by(&stored).is_none();
        match stored.tokens.into_iter().find(|entry| is(entry.digest)) {
            Some(entry) if is_sure || self.is_new(&entry) => {
                Ok(Some(TokenHolder::Named(entry.grant)))
            }
            Some(entry) => Ok(Some(TokenHolder::Unconfirmed(entry.grant))),
            None => Ok(own.map(|_| None)?),
        }
    }

    pub fn grants(&self) -> Result<Vec<Grant>, Error> {
        Ok(self.named()?.tokens.into_iter().map(|entry| entry.grant).collect())
    }

    /// Takes a token, in place of any with that name.
    pub fn grant(&self, NewToken { grant, token }: &NewToken) -> Result<(), Error> {
        let mut named = self.named()?;
        let new = digest(token);
        let ended = self.end(&mut named, &grant.name);
        let own = self.hub.folder.token().ok().map(|own| digest(&own));
        if named.tokens.iter().map(|entry| entry.digest).chain(own).any(|other| other == new) {
            return Err(Error::file(self.path(), "another token has that secret"));
        }
        named.tokens.push(NamedToken { grant: grant.clone(), digest: new });
        self.hub.update(|view| {
            let made = Arc::make_mut(&mut view.new_tokens);
            made.retain(|it| !ended.contains(it));
            made.insert(new);
        });
        self.save(named)
    }

    /// Ends a token, and says whether there was one.
    pub fn revoke(&self, name: &str) -> Result<bool, Error> {
        let mut named = self.named()?;
        let ended = self.end(&mut named, name);
        self.save(named)?;
        self.hub
            .update(|view| Arc::make_mut(&mut view.new_tokens).retain(|it| !ended.contains(it)));
        Ok(!ended.is_empty())
    }

    fn end(&self, named: &mut NamedTokens, name: &str) -> Vec<Digest> {
        let ended = named.tokens.extract_if(.., |entry| entry.grant.name == name);
        let ended = Vec::from_iter(ended.map(|entry| entry.digest));
        if !ended.is_empty() {
            named.stamp();
        }
        ended
    }

    /// Saves what the log's stamp means for the file, and has the log list the file's.
    pub fn settle(&self) -> Result<(), Error> {
        let stored = self.stored()?;
        let named = self.named()?;
        // An earlier release's file needs a stamp even if it is empty, as its backups may not be.
        let is_unsaved =
            if stored.is_untried { !named.tokens.is_empty() } else { named.stamps.is_empty() };
        if named.stamps == stored.stamps && !is_unsaved {
            self.post(named.stamps.last().copied());
            return Ok(());
        }
        if named.tokens.len() < stored.tokens.len() {
            tracing::warn!("tokens.json is a backup, so its tokens have ended; make them again");
        }
        self.save(named)
    }

    /// The log's stamp, if the file lacks it.
    fn lacked_by(&self, named: &NamedTokens) -> Option<OrderTag> {
        self.logged.filter(|it| !named.stamps.contains(it))
    }

    fn is_new(&self, entry: &NamedToken) -> bool {
        self.hub.view().new_tokens.contains(&entry.digest)
    }

    /// The file, less what a backup has brought back.
    fn named(&self) -> Result<NamedTokens, Error> {
        let mut named = self.stored()?;
        if let Some(logged) = self.lacked_by(&named) {
            if !named.has_replaced(logged) {
                named.tokens.retain(|entry| self.is_new(entry));
            }
            // Its own line comes first, also in a file that has none yet.
            named.stamp();
            named.stamps.push(logged);
            named.stamp();
        }
        named.is_untried &= !self.is_confirmed;
        Ok(named)
    }

    fn stored(&self) -> Result<NamedTokens, Error> {
        NamedTokens::read(&self.hub.folder)
    }

    fn save(&self, mut body: NamedTokens) -> Result<(), Error> {
        // An earlier release stamped no end, so any backup from its time is outdated.
        if body.stamps.is_empty() {
            body.stamp();
        }
        let newest = body.stamps.last().copied();
        files::write_json(&self.path(), &Versioned { format: FORMAT, body })?;
        self.post(newest);
        Ok(())
    }

    /// A backup's stamp must not take the place of the log's before the node has seen that.
    fn post(&self, stamp: Option<OrderTag>) {
        if self.is_confirmed {
            self.hub.post_stamp(Stamped::Tokens, stamp);
        }
    }

    fn path(&self) -> PathBuf {
        path_in(&self.hub.folder)
    }
}
