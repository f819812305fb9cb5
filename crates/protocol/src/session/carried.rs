//! A bank's words on one name, as they pass from one roster to the next.

use crate::{Cutoff, LoggedWord, LoggedWords, NameTag, Proposal};
use serde::{Deserialize, Serialize};
use tidewater_base::Digest;
use tidewater_evidence::LoggedTiming;

/// All that a bank has said about one name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    pub(crate) tag: NameTag,
    /// A transfer has only the tag. So the name is unknown if the disk that had it is lost.
    pub(crate) name: Option<String>,
    pub(crate) approval: Option<Proposal>,
    pub(crate) timing: Option<Timing>,
    pub(crate) cancels: bool,
}

impl Carried {
    /// All that stands of a bank's words if it has no disk, from each transfer's list of them in turn.
    pub fn from_transfers<'a>(lists: impl IntoIterator<Item = &'a LoggedWords>) -> Vec<Self> {
        lists.into_iter().fold(Vec::new(), |all, logged| Self::heeding(all, logged, |_| 0))
    }

    /// A disk's words, as the log's last ones confirm, outdate or add to them. `serial` gives the number of
    /// the disk's own word on a name under that log's roster, or 0.
    pub(crate) fn heeding(
        all: Vec<Self>,
        logged: &LoggedWords,
        serial: impl Fn(NameTag) -> u64,
    ) -> Vec<Self> {
        let tags = Vec::from_iter(all.iter().map(|own| own.tag));
        let unknown = logged.last.keys().filter(|tag| !tags.contains(tag));
        let blank = |tag| Self { tag, name: None, approval: None, timing: None, cancels: false };
        let if_current = |own: Self| {
            let serial = serial(own.tag);
            let own = match logged.last.get(&own.tag) {
                None => (serial >= logged.floor).then_some(own)?,
                Some(last) if serial > last.serial => own,
                // A vote in an open session has no number of its own.
                Some(last) if serial == last.serial => own.with(last),
                Some(last) => Self { name: own.name, ..blank(own.tag) }.with(last),
            };
            (own.approval.is_some() || own.timing.is_some() || own.cancels).then_some(own)
        };
        all.into_iter().chain(unknown.copied().map(blank)).filter_map(if_current).collect()
    }

    fn with(self, logged: &LoggedWord) -> Self {
        let timing = logged.timing.map(|votes| Timing::joined(self.timing, votes)).or(self.timing);
        Self { cancels: self.cancels || logged.cancels, timing, ..self }
    }
}

/// The bank's words on a session's cut-off. They count for no other terms of that name.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timing {
    pub proposal: Digest,
    /// The cut-off for which it has given its word.
    pub cutoff: Option<Cutoff>,
    /// The later cut-off that it has asked for.
    pub extension: Option<u64>,
}

impl Timing {
    /// Its votes, if it has any.
    pub fn votes(self) -> Option<LoggedTiming> {
        let Self { proposal, cutoff, extension } = self;
        let votes = LoggedTiming { proposal, cutoff, extension };
        (cutoff.is_some() || extension.is_some()).then_some(votes)
    }

    /// The votes that a log has, with a disk's words if those are on the same terms.
    pub fn joined(own: Option<Self>, logged: LoggedTiming) -> Self {
        let LoggedTiming { proposal, cutoff, extension } = logged;
        match own.filter(|own| own.proposal == proposal) {
            Some(own) => Self {
                cutoff: cutoff.or(own.cutoff),
                extension: extension.max(own.extension),
                ..own
            },
            None => Self { proposal, cutoff, extension },
        }
    }
}
