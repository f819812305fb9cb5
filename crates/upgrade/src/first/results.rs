//! Copies the first release's results into today's tables, and reads its receipts.

use super::{
    Released,
    folder::load,
    formats::{Entry, Record, SubmissionState, Summary},
    unpad,
};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, DiskError, Identity, Key, Party, codec};
use tidewater_evidence::{Certificate, Outcome, OwnRows, Proposal};
use tidewater_protocol::{
    Submission,
    archive::{CERTIFICATES, KEPT, LISTING, Listed, OUTCOMES, OWN_ROWS, PROPOSALS, Place},
    name_digest, pad_seed,
};

/// A bank's submissions, by roster and then by the [`name_digest`] of each session.
type Submissions = BTreeMap<Digest, BTreeMap<Digest, Vec<(u32, Submission)>>>;

/// What today's archive keeps of results beside the engine's tables.
pub struct Copied {
    /// When each listed result was delivered, in milliseconds since the Unix epoch.
    pub delivered_at: Vec<u64>,
    /// The bank's submissions, those to cancelled and unfinished sessions included.
    pub submissions: Submissions,
}

impl Released {
    /// Copies every result to `new`, with this bank's private outputs unpadded. `identities` has
    /// its place in each roster whose key it still holds.
    pub fn copy_results(
        &mut self,
        new: &mut dyn Disk,
        identities: &[Identity],
    ) -> Result<Copied, DiskError> {
        let mut copied = Copied { delivered_at: Vec::new(), submissions: Submissions::new() };
        for (roster, old) in &mut self.engines {
            let own = identities.iter().find(|own| own.roster.id() == roster.id());
            copy_engine(old, new, roster.id(), own)?;
            copied.submissions.insert(roster.id(), submissions(old));
        }
        let mut counts = BTreeMap::<Digest, u64>::new();
        for index in 0.. {
            let Some(summary) = load::<Summary>(&mut self.archive, &format!("summary/{index}"))
            else {
                break;
            };
            let count = counts.entry(summary.roster).or_default();
            let place = Place { roster: summary.roster, sequence: *count };
            *count += 1;
            if let Some(record) = load::<Record>(&mut self.archive, &format!("record/{index}")) {
                let own = copied.submissions.entry(place.roster).or_default();
                own.insert(name_digest(&summary.name), copy_record(record, new, place));
                new.commit()?;
            }
            LISTING.put(new, &index, &Listed { name: summary.name, place, abandoned: false });
            copied.delivered_at.push(summary.delivered_unix_ms);
        }
        self.verdict().map(|()| copied)
    }
}

/// Outcomes and proposals that have no certificate here are copied too: a liar may hold the only
/// one. Damaged ones are left out, and the node then fetches them from its peers.
fn copy_engine(
    old: &mut dyn Disk,
    new: &mut dyn Disk,
    roster: Digest,
    own: Option<&Identity>,
) -> Result<(), DiskError> {
    for (digest, key) in digests(old, "proposal/") {
        if let Some(encoded) = old.salvage(&key) {
            PROPOSALS.put_bytes(new, &digest, encoded);
            KEPT.put(new, &digest, &());
        }
    }
    for key in old.keys("result/") {
        let Some(sequence) = key.split('/').nth(1).and_then(|number| number.parse().ok()) else {
            continue;
        };
        let place = Place { roster, sequence };
        if key.ends_with("/outcome") {
            old.salvage(&key).into_iter().for_each(|bytes| OUTCOMES.put_bytes(new, &place, bytes));
        } else if let Some(certificate) = load::<Certificate>(old, &key) {
            CERTIFICATES.put(new, &place, &certificate);
            KEPT.remove(new, &certificate.statement.proposal);
            if let Some(rows) = own.and_then(|own| own_rows(old, own, &certificate)) {
                OWN_ROWS.put(new, &place, &rows);
            }
        }
    }
    new.commit()
}

fn own_rows(
    old: &mut dyn Disk,
    own: &Identity,
    certificate: &Certificate,
) -> Option<(Party, OwnRows)> {
    let verdict = &certificate.statement;
    let outcome: Outcome =
        codec::decode(&old.salvage(&format!("result/{}/outcome", verdict.sequence))?)?;
    if !outcome.outputs.iter().any(|output| output.private) {
        return Some((own.me, OwnRows::new()));
    }
    let proposal: Proposal =
        codec::decode(&old.salvage(&format!("proposal/{}", verdict.proposal))?)?;
    let seed = pad_seed(&own.secrets, certificate.roster, verdict.proposal);
    Some((own.me, unpad(&proposal.job, &outcome, own.me, seed)?))
}

fn copy_record(record: Record, new: &mut dyn Disk, place: Place) -> Vec<(u32, Submission)> {
    let Record { proposal, certificate, certified, outcome, submissions } = record;
    // Every row but the bank's own is blank. If that is too, it does not matter whose it is.
    let is_own = |bank: &Party| outcome.own_rows(*bank).iter().flatten().any(Option::is_some);
    let me = (0..outcome.statuses.len()).find(is_own).unwrap_or_default();
    PROPOSALS.put(new, &certificate.statement.proposal, &proposal);
    OUTCOMES.put(new, &place, &certified);
    OWN_ROWS.put(new, &place, &(me, outcome.own_rows(me)));
    CERTIFICATES.put(new, &place, &certificate);
    let submission = |(version, state, receipt)| match (state, receipt) {
        (_, Some(receipt)) => {
            (version, Submission::Accepted { receipt: tidewater_protocol::Receipt::from(receipt) })
        }
        (SubmissionState::Replaced, _) => (version, Submission::Replaced),
        (SubmissionState::Late, _) => (version, Submission::Late),
        (SubmissionState::Dealing | SubmissionState::Accepted, _) => (version, Submission::Dealing),
    };
    submissions.into_iter().map(submission).collect()
}

fn submissions(old: &mut dyn Disk) -> BTreeMap<Digest, Vec<(u32, Submission)>> {
    let submission = |entry: Entry| (entry.number, entry.state.into());
    let names = digests(old, "filing/");
    let read = |(name, key): (Digest, String)| {
        Some((name, load::<Vec<Entry>>(old, &key)?.into_iter().map(submission).collect()))
    };
    names.into_iter().filter_map(read).collect()
}

/// The keys under a prefix, each with the digest that ends it.
fn digests(old: &mut dyn Disk, prefix: &str) -> Vec<(Digest, String)> {
    let named = |key: String| Some((Digest::read(&mut key.rsplit('/'))?, key));
    old.keys(prefix).into_iter().filter_map(named).collect()
}
