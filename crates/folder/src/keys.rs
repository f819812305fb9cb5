//! A bank's secret keys: those in `keys/`, and those that `key_command` prints.

use super::{Folder, private_folder};
use crate::{
    Error,
    files::{self, Versioned},
    secrets::{self, KEY_PREFIX, parse_key, read_secret},
};
use std::{
    fs, io,
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf},
    sync::Arc,
};
use tidewater_api::FORMAT;
use tidewater_base::{Card, Identity, Roster, Secrets, fresh_entropy};
use zeroize::Zeroizing;

impl Folder {
    /// Makes a fresh key and puts its card in `card.json`. The node keeps its present key until a
    /// roster with the new card takes over.
    ///
    /// With a `key_command`, the new key is the last that it prints, and no key is written.
    pub fn new_key(&self, name: &str, address: &str) -> Result<Card, Error> {
        let secrets = match self.fetch_keys()?.pop() {
            Some(last)
                if self.is_newest(&last) || self.have_served(&[last.card(name, address)])? =>
            {
                let cause = "the last key that its key_command prints is on the bank's card, or \
                             has served before. Have it print a new one after that";
                return Err(Error::file(self.config_path(), cause));
            }
            Some(last) => last,
            None => self.write_key()?,
        };
        self.make_keys_folder()?;
        let card = secrets.card(name, address);
        files::write_json(&self.card_path(), &Versioned { format: FORMAT, body: &card })?;
        Ok(card)
    }

    /// This bank's place in the roster in service.
    pub fn identity(&self) -> Result<Identity, Error> {
        self.identity_in(Arc::new(self.roster()?))?.ok_or_else(|| self.no_card())
    }

    /// The refusal of a roster that this bank is not in.
    pub fn no_card(&self) -> Error {
        Error::file(self.roster_path(), "no card in it matches a key in this bank's folder")
    }

    /// This bank's last place in the history, if it has left. One that the roster still names has not.
    pub fn former_identity(&self) -> Result<Option<Identity>, Error> {
        let current = self.roster()?;
        Ok(self.last_identity()?.filter(|last| {
            current.cards().iter().all(|card| card.name != last.roster.cards()[last.me].name)
        }))
    }

    /// The bank's place in the history's last roster that it has a key of.
    pub fn last_identity(&self) -> Result<Option<Identity>, Error> {
        let history = self.history()?;
        let rosters = history.iter().rev().filter_map(|epoch| epoch.roster.roster().ok());
        rosters.map(|it| self.identity_in(it.into())).find_map(Result::transpose).transpose()
    }

    /// This bank's place in a roster, if one of its keys has one.
    pub fn identity_in(&self, roster: Arc<Roster>) -> Result<Option<Identity>, Error> {
        let mut keys: Vec<_> = self.key_files()?.into_iter().map(|(_, key)| key).collect();
        let mut fetched = self.fetched.0.lock().expect("the lock is not poisoned");
        keys.extend(fetched.iter().flatten().cloned());
        let place = |keys: &[Secrets]| {
            keys.iter().find_map(|secrets| Identity::new(roster.clone(), secrets.clone()))
        };
        // The command runs again only for a rotation's key, so a running node outlasts its store.
        let may_need_newest = || {
            place(&keys).is_none()
                && !keys.iter().any(|key| self.is_newest(key))
                && !self.have_served(roster.cards()).unwrap_or(false)
        };
        if fetched.is_none() || may_need_newest() {
            keys.extend(fetched.insert(self.fetch_keys()?).iter().cloned());
        }
        Ok(place(&keys))
    }

    /// The bank's place in a roster that follows the one in which it has this card. If that roster
    /// has the card's key or the folder's newest, the bank stays, and a missing key is an error.
    pub fn next_identity(&self, own: &Card, next: Arc<Roster>) -> Result<Option<Identity>, Error> {
        let keys = [Some(own.signing_key), self.card().ok().map(|it| it.signing_key)];
        let stays = next.cards().iter().any(|card| keys.contains(&Some(card.signing_key)));
        match self.identity_in(next)? {
            None if stays => {
                let cause = "this bank's key in the next roster is missing; restore it from backup";
                Err(Error::file(self.keys_path(), cause))
            }
            place => Ok(place),
        }
    }

    /// Whether it has a key that is in none of these rosters.
    pub fn has_key_beyond(&self, rosters: &[Arc<Roster>]) -> Result<bool, Error> {
        let cards = || rosters.iter().flat_map(|roster| roster.cards());
        let is_beyond = |secrets: &Secrets| {
            let key = secrets.card("", "").signing_key;
            cards().all(|card| card.signing_key != key)
        };
        let files = self.key_files()?;
        let fetched = self.fetched.0.lock().expect("the lock is not poisoned");
        Ok(files.iter().map(|(_, key)| key).chain(fetched.iter().flatten()).any(is_beyond))
    }

    /// The keys in `keys/`, each with its file.
    fn key_files(&self) -> Result<Vec<(PathBuf, Secrets)>, Error> {
        let unreadable = |cause| Error::io(self.keys_path(), cause);
        let mut keys = Vec::new();
        // With a `key_command` the folder is empty, so a backup may well lack it.
        if !files::exists(&self.keys_path())? && self.config()?.key_command.is_some() {
            return Ok(keys);
        }
        for entry in fs::read_dir(self.keys_path()).map_err(unreadable)? {
            let path = entry.map_err(unreadable)?.path();
            if path.extension().is_some_and(|extension| extension == "key") {
                keys.push((path.clone(), read_key(&path)?));
            }
        }
        Ok(keys)
    }

    /// Whether each of these cards' keys is in a roster that the node has known.
    fn have_served(&self, cards: &[Card]) -> Result<bool, Error> {
        let known =
            Vec::from_iter(self.history()?.into_iter().flat_map(|epoch| epoch.roster.members));
        Ok(cards.iter().all(|card| known.iter().any(|old| old.signing_key == card.signing_key)))
    }

    /// Whether this is the key of `card.json`.
    fn is_newest(&self, secrets: &Secrets) -> bool {
        self.card().is_ok_and(|card| card.signing_key == secrets.card("", "").signing_key)
    }

    /// What `key_command` prints, if there is one.
    fn fetch_keys(&self) -> Result<Vec<Secrets>, Error> {
        let Some(command) = self.config()?.key_command else { return Ok(Vec::new()) };
        secrets::check_author(&self.config_path(), "key_command")?;
        secrets::fetch_keys(&command, &self.path)
    }

    pub(crate) fn make_keys_folder(&self) -> Result<(), Error> {
        let path = self.keys_path();
        let heir = files::heir_in(&self.path).filter(|_| !path.exists());
        private_folder(&path)?;
        let give = |(user, group)| lchown(&path, Some(user), Some(group));
        heir.map_or(Ok(()), give).map_err(|cause| Error::io(&path, cause))
    }

    fn write_key(&self) -> Result<Secrets, Error> {
        let secrets = Secrets::from_seed(fresh_entropy());
        self.make_keys_folder()?;
        write_key(&self.key_path(&secrets), &secrets)?;
        Ok(secrets)
    }

    /// Erases a key that a rotation has retired, whatever its files are called.
    pub fn erase_key(&self, secrets: &Secrets) -> Result<(), Error> {
        let mut fetched = self.fetched.0.lock().expect("the lock is not poisoned");
        if let Some(keys) = fetched.as_mut()
            && let Some(at) = keys.iter().position(|key| key.seed() == secrets.seed())
        {
            keys.remove(at);
            tracing::warn!("key_command prints a key that is retired; erase it from your store");
        }
        for (path, key) in self.key_files()? {
            // The folder may be a read-only mount, which only the operator can change.
            if key.seed() == secrets.seed()
                && let Err(cause) = erase(&path)
            {
                tracing::warn!(?path, %cause, "this key is retired and could not be erased; erase it");
            }
        }
        Ok(())
    }

    fn key_path(&self, secrets: &Secrets) -> PathBuf {
        let public = secrets.card("", "").signing_key;
        self.keys_path().join(format!("{}.key", hex::encode(&public.0[..8])))
    }
}

/// Removes a file, and the link to it if this is one. It fails if the file is still there by another name.
fn erase(path: &Path) -> io::Result<()> {
    let file = fs::canonicalize(path).and_then(|file| Ok((file.metadata()?.nlink(), file)));
    // The link goes first, since one that leads nowhere would stop the next start.
    fs::remove_file(path)?;
    let (names, file) = file?;
    let stays = |cause| Err(io::Error::other(format!("{}: {cause}", file.display())));
    match fs::remove_file(&file) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => stays(cause.to_string()),
        _ if names > 1 => stays("it has another hard link".into()),
        _ => Ok(()),
    }
}

/// Writes a key file.
pub fn write_key(path: &Path, secrets: &Secrets) -> Result<(), Error> {
    let seed = Zeroizing::new(hex::encode(secrets.seed()));
    files::write_text(path, &Zeroizing::new([KEY_PREFIX, &seed, "\n"].concat()))
}

/// Reads a key file.
pub fn read_key(path: &Path) -> Result<Secrets, Error> {
    parse_key(&read_secret(path)?)
        .ok_or_else(|| Error::file(path, "it is no key file of format 1; restore it from backup"))
}
