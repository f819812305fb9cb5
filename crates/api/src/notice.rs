//! The notice: how a member or a client of any release learns what has followed its roster.
//!
//! Earlier releases read it, so its JSON may only gain fields that they can ignore.

use super::{Epoch, RosterFile, verify_lineage};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Manifest};
use tidewater_protocol::{AnyTransfer, Attested};

/// With the largest rosters this is about 1 MB. Whoever is further behind asks again.
const MAX_EPOCHS: usize = 8;

/// The rosters and certified transfers from the one before the caller's on.
#[derive(Default, Serialize, Deserialize)]
pub struct Notice {
    #[serde(rename = "terms")]
    epochs: Vec<Entry>,
    /// What is to come, on this member's word alone.
    pub planned: Option<Planned>,
    /// For a member whose roster an upgrade has just ended: the lasting state that the transfer names, abridged, in hex.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<String>,
    /// For the same: the members that have made no block and changed no token since, on this member's word alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent: Vec<String>,
}

/// An [`Epoch`] that may gain fields.
#[derive(Serialize, Deserialize)]
struct Entry {
    roster: RosterFile,
    succession: Option<Attested<AnyTransfer>>,
}

/// A release that members have staged. Nobody signs this, so it only ever causes a warning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Planned {
    /// The release.
    #[serde(flatten)]
    pub manifest: Manifest,
    /// The time that a quorum has approved, in seconds since the Unix epoch.
    pub at_unix_s: Option<u64>,
}

impl Notice {
    /// What one who knows this roster is told of a lineage.
    pub fn since(roster: Digest, lineage: &[Epoch], planned: Option<Planned>) -> Self {
        let touches = |next: &Epoch| {
            let signed = next.succession.as_ref();
            signed.is_some_and(|it| [it.roster, it.statement.successor()].contains(&roster))
        };
        let first = lineage.iter().skip(1).position(touches).unwrap_or(lineage.len());
        let epochs = lineage[first..].iter().take(MAX_EPOCHS).cloned().enumerate();
        let certified = epochs.take_while(|(at, epoch)| *at == 0 || epoch.succession.is_some());
        let epochs =
            certified.map(|(_, Epoch { roster, succession })| Entry { roster, succession });
        Self { epochs: epochs.collect(), planned, state: None, absent: Vec::new() }
    }

    /// The notice's epochs, of which nothing is proven.
    pub fn epochs(self) -> Vec<Epoch> {
        let entries = self.epochs.into_iter().take(MAX_EPOCHS);
        entries.map(|Entry { roster, succession }| Epoch { roster, succession }).collect()
    }

    /// The epochs in untrusted bytes, or none.
    pub fn epochs_in(bytes: &[u8]) -> Vec<Epoch> {
        serde_json::from_slice::<Self>(bytes).unwrap_or_default().epochs()
    }
}

impl Epoch {
    /// The release that it claims a quorum to have switched to, if it is such an upgrade.
    pub fn new_release(&self) -> Option<Manifest> {
        match &self.succession.as_ref()?.statement {
            AnyTransfer::Epoch(change) if self.roster.step()?.to == change.release => {
                Some(change.manifest())
            }
            _ => None,
        }
    }
}

/// The rule of every client that pins a roster. If these epochs prove a release that does not serve the
/// client's `own`, this is that release. The client must then send nothing, and move no pin.
pub fn outdating(epochs: &[Epoch], pinned: Digest, own: u32) -> Option<Manifest> {
    let mut upgrades = epochs.iter().enumerate().skip(1).rev();
    let (at, newest) = upgrades.find_map(|(at, epoch)| Some((at, epoch.new_release()?)))?;
    if own >= newest.clients_from {
        return None;
    }
    let is_pinned = |epoch: &Epoch| epoch.roster.roster().is_ok_and(|it| it.id() == pinned);
    let first = epochs.iter().position(is_pinned)?.min(at - 1);
    verify_lineage(&epochs[first..]).ok().map(|_| newest)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use tidewater_base::{Identity, Upgrade, Version};
    use tidewater_protocol::{EpochChange, Statement};

    const GOLDEN: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/frozen/notice.json");

    /// From release 5 to this one. Each serves the clients of the one before, and so many sign for it.
    fn lineage(last: u32, signers: usize) -> (Vec<Epoch>, Vec<Digest>) {
        let members = Identity::for_tests(4, 0);
        let mut old = members[0].roster.clone();
        let (mut epochs, mut ids) =
            (vec![Epoch { roster: (&*old).into(), succession: None }], vec![old.id()]);
        for release in 6..=last {
            let new = Arc::new(old.upgraded(Upgrade { from: release - 1, to: release }));
            let change = EpochChange {
                successor: new.id(),
                release,
                rulebook: Digest([1; 32]),
                version: Version([0, release - 1, 0]),
                clients_from: release - 1,
                last: old.id(),
                state: Digest([2; 32]),
                state_bytes: 3,
            };
            let sign = |own: &Identity| {
                (
                    own.me,
                    Identity::new(old.clone(), own.secrets.clone()).unwrap().sign(change.digest()),
                )
            };
            let signatures = members[..signers].iter().map(sign).collect();
            let succession = Some(Attested::new(&old, change, signatures).into());
            epochs.push(Epoch { roster: (&*new).into(), succession });
            ids.push(new.id());
            old = new;
        }
        (epochs, ids)
    }

    #[test]
    fn the_golden_notice_is_written_alike_and_verifies_with_fields_added() {
        let (epochs, ids) = lineage(7, 3);
        let planned = Planned { manifest: epochs[2].new_release().unwrap(), at_unix_s: Some(4) };
        let absent = vec!["bank-003".to_owned()];
        let notice = Notice { absent, ..Notice::since(ids[0], &epochs, Some(planned)) };
        let mut json = serde_json::to_value(notice).unwrap();
        assert_eq!(
            json,
            serde_json::from_slice::<serde_json::Value>(&std::fs::read(GOLDEN).unwrap()).unwrap()
        );
        for place in ["", "/planned", "/terms/1", "/terms/1/roster", "/terms/1/succession"] {
            json.pointer_mut(place).unwrap()["added"] = true.into();
        }
        assert_eq!(verify_lineage(&Notice::epochs_in(json.to_string().as_bytes())), Ok(ids));
    }

    #[test]
    fn a_notice_starts_before_the_callers_roster_and_a_stranger_gets_none() {
        let (epochs, ids) = lineage(20, 3);
        let since = |roster| Notice::since(roster, &epochs, None).epochs();
        assert_eq!(since(ids[0]), epochs[..MAX_EPOCHS]);
        assert_eq!(since(ids[3]), epochs[2..2 + MAX_EPOCHS]);
        assert_eq!(since(ids[15]), epochs[14..]);
        assert_eq!(since(Digest::default()), []);
    }

    #[test]
    fn only_a_quorums_word_outdates_a_client() {
        let (epochs, ids) = lineage(7, 3);
        let outdated =
            |epochs: &[Epoch], pinned, own| outdating(epochs, pinned, own).map(|it| it.release);
        assert_eq!(
            ids.iter().map(|id| outdated(&epochs, *id, 5)).collect::<Vec<_>>(),
            [Some(7); 3]
        );
        assert_eq!([outdated(&epochs, ids[0], 6), outdated(&epochs[..2], ids[0], 5)], [None; 2]);
        assert_eq!(outdated(&epochs, Digest::default(), 5), None);
        assert_eq!(outdated(&epochs[2..], ids[2], 5), None);
        assert!(ids.iter().all(|id| outdated(&lineage(7, 2).0, *id, 5).is_none()));
    }
}
