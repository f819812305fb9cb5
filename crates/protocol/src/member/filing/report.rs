//! Where each of the bank's submissions stands, held against the book that counts.
//!
//! A disk's own states may date from before a crash, a restore or a change of roster.

use super::{Entry, Filings, State};
use crate::{
    BookAcceptance, BookNight, CountedBook, Ledger, OwnBooks, OwnSubmission, Submission, Usage,
    Verdict,
    results::{
        Results,
        archive::{CERTIFICATES, REGAINED},
    },
};
use tidewater_base::{Disk, Identity};

impl Filings {
    /// `is_current` says whether the ledger is.
    pub fn report(
        &self,
        identity: &Identity,
        ledger: &Ledger,
        results: &Results,
        is_current: bool,
        disk: &mut dyn Disk,
    ) -> OwnBooks {
        let name = &self.name;
        let is_live = ledger.session_named(name).is_some() || !ledger.names.contains(name);
        let is_sure = results.place_of(name).is_some() || (is_current && is_live);
        let counted = self.counted(identity, ledger, results, disk).filter(|_| is_sure);
        let is_lost = counted.as_ref().is_some_and(|counted| counted.entry.is_none());
        let night = night(identity, ledger, results, name, is_current && is_live, disk);
        let mut state_of = |at, own: &Entry| {
            if let Some(counted) = counted.as_ref().filter(|counted| counted.entry == Some(at)) {
                return match counted.receipt.clone() {
                    Some(receipt) => Submission::Accepted { receipt },
                    None if counted.roster == identity.roster.id() => Submission::Dealing,
                    None if night == BookNight::Abandoned => Submission::Interrupted,
                    None => Submission::Certified,
                };
            }
            match (own.input.and_then(|input| REGAINED.salvage(disk, &input)), own.state) {
                // It must not pass for the receipt of the book that counts.
                (Some(_), _) if is_lost => Submission::Replaced,
                (Some(receipt), _) => Submission::Accepted { receipt },
                (None, State::Dealing) if self.draft.is_some() => Submission::Dealing,
                (None, State::Dealing | State::Interrupted) => Submission::Interrupted,
                (None, State::Accepted | State::Replaced) => Submission::Replaced,
                (None, State::Late) => Submission::Late,
                (None, State::Withdrawn) => Submission::Withdrawn,
            }
        };
        let counting = counted.as_ref().and_then(|counted| counted.entry);
        let (mut submissions, mut later) = (Vec::new(), None);
        // A book that has left this node may yet count, if the one that replaces it comes too late.
        let is_undecided = |own: &Entry| {
            let is_beaten = counted.as_ref().is_some_and(|it| it.revision >= Some(own.revision));
            self.awaits_receipt() && own.input.is_some() && !is_beaten
        };
        for (at, own) in self.saved.entries.iter().enumerate().rev() {
            let mut state = state_of(at, own);
            let stands = counting == Some(at)
                || matches!(state, Submission::Dealing | Submission::Accepted { .. });
            if state == Submission::Replaced && is_undecided(own) {
                state = Submission::Dealing;
            }
            let (version, revision, label) = (own.number, own.revision, own.label());
            submissions.push(OwnSubmission { version, revision, label, later, state });
            later = later.or(stands.then_some(version));
        }
        submissions.reverse();
        // No certificate names an interrupted session's books, so a lost disk has only their records.
        if submissions.is_empty() && ledger.names.earlier().usage(name) == Some(Usage::Interrupted)
        {
            let all = REGAINED.keys(disk).into_iter().filter_map(|it| REGAINED.salvage(disk, &it));
            submissions.extend(all.filter(|it| it.statement.session == *name).map(|receipt| {
                let BookAcceptance { version, revision, label, .. } = receipt.statement;
                OwnSubmission {
                    version,
                    revision,
                    label,
                    later: None,
                    state: Submission::Accepted { receipt },
                }
            }));
            submissions.sort_by_key(|own| own.version);
        }
        let counted = counted.map(|counted| CountedBook {
            roster: counted.roster,
            input: counted.input,
            version: counting.map(|at| self.saved.entries[at].number),
            revision: counted.revision,
            label: counted.label,
            is_comparable: self.commitment_to(disk, &counted).is_some(),
            receipt: counted.receipt,
        });
        OwnBooks { submissions, counted, is_sure, night, ..OwnBooks::default() }
    }
}

/// How far a session has come. It `is_running` if a current ledger has it, or has not used its name.
fn night(
    identity: &Identity,
    ledger: &Ledger,
    results: &Results,
    name: &str,
    is_running: bool,
    disk: &mut dyn Disk,
) -> BookNight {
    let is_here = ledger.session_named(name).is_some();
    // An upgrade can free the name of an earlier roster's result.
    let place = results.place_of(name).map(|(_, place)| place);
    if let Some(place) = place.filter(|place| !is_here || place.roster == identity.roster.id()) {
        let signed = CERTIFICATES.get(disk, &place);
        let is_abandoned =
            signed.is_some_and(|signed| signed.statement.outcome == Verdict::abandoned());
        return if is_abandoned { BookNight::Abandoned } else { BookNight::Certified };
    }
    match ledger.names.earlier().usage(name) {
        _ if is_running => BookNight::Running,
        _ if is_here => BookNight::Unseen,
        _ if ledger.names.ending(name).is_some() => BookNight::Cancelled,
        Some(Usage::Interrupted) => BookNight::Cancelled,
        Some(Usage::Sealed) => BookNight::RanEarlier,
        _ => BookNight::Unseen,
    }
}
