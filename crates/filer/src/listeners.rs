//! The listeners that an outsider's folder knows: those that its user gave, and those that members announced.

use super::Outsider;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::PathBuf};
use tidewater_api::{FORMAT, filing::Bulletin};
use tidewater_base::Roster;
use tidewater_client::NamedBy;
use tidewater_folder::{
    Error,
    files::{Versioned, exists, read_json, write_json},
};
use ureq::http::Uri;

/// The file `listeners.json`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Listeners {
    /// The URLs that the user last gave.
    given: Vec<String>,
    /// What each member last announced, by its name.
    announced: BTreeMap<String, Announced>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Announced {
    url: Option<String>,
    issued_unix_ms: u64,
}

/// A listener to ask.
#[derive(Debug, PartialEq, Eq)]
pub struct KnownListener {
    /// Its URL.
    pub url: String,
    /// Whether it may be a second address of a member that is listed already. See [`Carrier::spare`](crate::Carrier::spare).
    pub is_spare: bool,
}

impl Listeners {
    /// The same, with these in place of the URLs that were given before. None changes nothing.
    pub fn with_given(mut self, urls: &[String]) -> Self {
        if !urls.is_empty() {
            self.given = urls.iter().map(|url| url.trim_end_matches('/').into()).collect();
        }
        self
    }

    /// One listener for each member that has announced one, and then any others that were given.
    pub fn all(&self) -> Vec<KnownListener> {
        // Plain HTTP goes to this very host, so only a user who has given such an address wants it.
        let takes_plain = self.given.iter().any(|url| url.starts_with("http://"));
        let announced = self.announced.values().filter_map(|word| word.url.as_ref());
        let announced = Vec::from_iter(announced.filter(|url| is_listener(url, takes_plain)));
        let others = self.given.iter().filter(|url| !announced.contains(url));
        let listed = |is_spare| move |url: &String| KnownListener { url: url.clone(), is_spare };
        let others = others.map(listed(!announced.is_empty()));
        announced.iter().copied().map(listed(false)).chain(others).collect()
    }

    /// Who has named the listener at this URL.
    pub fn named_by(&self, url: &String) -> NamedBy {
        if self.given.contains(url) {
            NamedBy::User
        } else {
            NamedBy::Member(self.given[..].into())
        }
    }

    /// Takes up each member's newest word, and forgets the banks that have left the roster.
    pub(super) fn learn<'a>(&mut self, roster: &Roster, fresh: impl Iterator<Item = &'a Bulletin>) {
        for Bulletin { bank, issued_unix_ms, listener, .. } in fresh {
            let word = Announced { url: listener.clone(), issued_unix_ms: *issued_unix_ms };
            if self.announced.get(bank).is_none_or(|old| old.issued_unix_ms < word.issued_unix_ms) {
                self.announced.insert(bank.clone(), word);
            }
        }
        self.announced.retain(|bank, _| roster.cards().iter().any(|card| card.name == *bank));
    }
}

/// Whether a member's URL is a bare host and port. A liar must not choose the path that filers ask for.
fn is_listener(url: &str, takes_plain: bool) -> bool {
    let parsed = url.parse::<Uri>().unwrap_or_default();
    let host = parsed.host().unwrap_or_default();
    let Some(port) = parsed.port_u16() else { return false };
    url == format!("https://{host}:{port}")
        || takes_plain
            && url == format!("http://{host}:{port}")
            && tidewater_client::is_loopback(host)
}

impl Outsider {
    /// The listeners that its folder knows.
    pub fn listeners(&self) -> Result<Listeners, Error> {
        match exists(&self.listeners_path())? {
            true => Ok(read_json::<Versioned<_>>(&self.listeners_path())?.body),
            false => Ok(Listeners::default()),
        }
    }

    /// Saves the URLs that its user has given, for commands that are given none.
    pub fn remember_listeners(&self, urls: &[String]) -> Result<(), Error> {
        self.change_listeners(|known| *known = known.clone().with_given(urls))
    }

    pub(super) fn change_listeners(
        &self,
        change: impl FnOnce(&mut Listeners),
    ) -> Result<(), Error> {
        let _alone = self.lock_pins()?;
        let old = self.listeners()?;
        let mut new = old.clone();
        change(&mut new);
        match new == old {
            true => Ok(()),
            false => write_json(&self.listeners_path(), &Versioned { format: FORMAT, body: new }),
        }
    }

    fn listeners_path(&self) -> PathBuf {
        self.path().join("listeners.json")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::Identity;

    fn bulletin(bank: usize, issued_unix_ms: u64, url: Option<&str>) -> Bulletin {
        let (bank, listener) = (format!("bank-00{bank}"), url.map(Into::into));
        Bulletin { bank, issued_unix_ms, listener, series: BTreeMap::new() }
    }

    fn urls(known: &Listeners) -> Vec<String> {
        let spell = |one: KnownListener| one.url + if one.is_spare { " spare" } else { "" };
        known.all().into_iter().map(spell).collect()
    }

    #[test]
    fn a_member_has_one_listener_that_counts_and_no_replay_undoes_its_move() {
        let roster = &Identity::for_tests(4, 0)[0].roster;
        let mut known =
            Listeners::default().with_given(&["https://a:1/".into(), "https://x:1".into()]);
        assert_eq!(urls(&known), ["https://a:1", "https://x:1"]);
        let words = [
            bulletin(0, 5, Some("https://a:1")),
            bulletin(1, 5, Some("https://new:1")),
            bulletin(1, 4, Some("https://old:1")),
            bulletin(2, 4, Some("https://closed:1")),
            bulletin(2, 5, None),
            bulletin(7, 5, Some("https://left:1")),
        ];
        known.learn(roster, words.iter());
        assert_eq!(urls(&known), ["https://a:1", "https://new:1", "https://x:1 spare"]);
    }

    #[test]
    fn a_liar_can_announce_only_a_host_that_must_show_a_certificate() {
        for url in ["http://127.0.0.1:1", "https://a:1/x?", "https://u@a:1", "https://a", "a:1", ""]
        {
            assert!(!is_listener(url, false), "{url}");
        }
        assert!(
            is_listener("http://127.0.0.1:1", true) && !is_listener("http://192.0.2.1:1", true)
        );
        assert!(is_listener("https://[2001:db8::1]:443", false));
    }
}
