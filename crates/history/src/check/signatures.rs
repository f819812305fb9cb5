//! What receipts and certificates sign, worked out again from the hash and signature libraries.

use crate::{
    event::{
        Acceptance, End, Epoch, Filed, FoldedBook, Leaf, SEATS, Seat, SeatsRoot, Signed, Transfer,
        Verdict,
    },
    filer_name, night_name,
    plan::{Plan, READERS, tolerated},
};
use ed25519_dalek::{Signature, VerifyingKey};
use serde::Serialize;
use std::collections::BTreeSet;
use tidewater_node::api::RosterFile;
use tidewater_oracle::Column;

/// The words of `contributors.csv`, in the order of their codes.
pub(super) const STATUSES: [&str; 3] = ["counted", "out-of-range", "absent"];

/// What a succession says of a name, likewise.
const USAGES: [&str; 5] = ["sealed", "cancelled", "lapsed", "given-up", "interrupted"];

/// A digest in hex.
fn digest(domain: &str, value: &impl Serialize) -> String {
    digest_in(1, domain, value)
}

fn digest_in(format: u32, domain: &str, value: &impl Serialize) -> String {
    let bytes = postcard::to_stdvec(value).expect("plain values encode");
    hex::encode(blake3::derive_key(&format!("tidewater {format} {domain}"), &bytes))
}

/// Bad hex gives no bytes, and so a digest that nobody signed.
fn bytes(text: &str) -> Vec<u8> {
    hex::decode(text).unwrap_or_default()
}

pub(super) fn acceptance_digest(said: &Acceptance) -> String {
    let Acceptance { session, proposal, bank, revision, version, label, input } = said;
    let (proposal, label, input) = (bytes(proposal), label.as_deref().map(bytes), bytes(input));
    match (revision, &label) {
        (0, None) => digest("receipt", &(session, proposal, bank, version, input)),
        _ => digest(
            "revision's receipt",
            &(session, proposal, bank, revision, version, label, input),
        ),
    }
}

fn book_fields(book: &FoldedBook) -> impl Serialize {
    let FoldedBook { revision, label, listed: Seat { book, count, status } } = book;
    (bytes(book), revision, bytes(label), count, status)
}

pub(super) fn filed_digest(said: &Filed) -> String {
    let Filed { session, proposal, position, seat } = said;
    digest_in(2, "filer's receipt", &(session, bytes(proposal), position, book_fields(seat)))
}

pub(super) fn seats_root_digest(said: &SeatsRoot) -> String {
    let SeatsRoot { session, proposal, end: End::Result(verdict), top, report } = said;
    let report = report.as_deref().map(bytes);
    digest("seats' root", &(session, bytes(proposal), 0_u8, bytes(verdict), bytes(top), report))
}

/// The top of the tree that has this leaf at the end of this path.
pub(super) fn top_over(leaf: &Leaf, path: &[String]) -> String {
    let Leaf { position, salt, key, seat } = leaf;
    let own = digest("seats' leaf", &(position, bytes(salt), bytes(key), Some(book_fields(seat))));
    path.iter().enumerate().fold(own, |own, (height, sibling)| {
        let is_left = position.checked_shr(height as u32).unwrap_or(0).is_multiple_of(2);
        let pair = if is_left { own + sibling } else { sibling.clone() + &own };
        hex::encode(blake3::derive_key("tidewater 1 seats' node", &bytes(&pair)))
    })
}

pub(super) fn verdict_digest(said: &Verdict) -> String {
    let Verdict { session, proposal, sequence, previous, inputs, outcome } = said;
    let inputs: Vec<_> = inputs.iter().map(|input| input.as_deref().map(bytes)).collect();
    let fields = (session, bytes(proposal), sequence, bytes(previous), inputs, bytes(outcome));
    digest("certificate", &fields)
}

pub(super) fn transfer_digest(said: &Transfer) -> String {
    let Transfer { successor, last, epoch, names, trails, orders, words } = said;
    if let Some(Epoch { release, rulebook, version, clients_from, state, state_bytes }) = epoch {
        let [successor, rulebook, last, state] =
            [successor, rulebook, last, state].map(|it| bytes(it));
        let mut parts = version.split('.').map(|part| part.parse().unwrap_or(u32::MAX));
        let version = [(); 3].map(|()| parts.next().unwrap_or(u32::MAX));
        return digest(
            "epoch change",
            &(successor, release, rulebook, version, clients_from, last, state, state_bytes),
        );
    }
    let Some(names) = names else { return digest("succession", &(bytes(successor), bytes(last))) };
    let code = |usage| USAGES.iter().position(|known| *known == usage).unwrap_or(USAGES.len());
    let names = Vec::from_iter(names.iter().map(|(tag, usage)| (bytes(tag), code(usage))));
    let by_place = trails.iter().map(|(bank, own)| (bank.parse().unwrap_or(usize::MAX), own));
    let trails = BTreeSet::from_iter(by_place);
    let tags = |tags: &std::collections::BTreeMap<String, String>| {
        Vec::from_iter(tags.iter().map(|(prefix, tag)| (bytes(prefix), bytes(tag))))
    };
    let orders = Vec::from_iter(orders.iter().map(|(bank, own)| (bank, tags(own))));
    let words = Vec::from_iter(words.iter().map(|own| {
        let last = own.last.iter().map(|(tag, word)| {
            let timing = word.timing.as_ref();
            let timing = timing.map(|it| (bytes(&it.proposal), &it.cutoff, it.extension));
            (bytes(tag), word.serial, word.cancels, timing)
        });
        (Vec::from_iter(last), own.floor)
    }));
    digest("bequest", &(bytes(successor), bytes(last), Some(names), trails, orders, words))
}

/// An abandoned session's outcome has no banks and no outputs.
pub(super) fn is_abandoned(said: &Verdict) -> bool {
    said.outcome == outcome_digest(&[], &[], None, false)
}

/// The digest of a night's name, program, catalogue and manner.
pub(super) fn proposal_digest(
    plan: &Plan,
    night: usize,
    source: &str,
    cutoff_unix_s: Option<u64>,
) -> String {
    let catalogue = plan.catalogue(night);
    let label = |filer| format!("{} {}", filer_name(filer), plan.filer_keys[filer]);
    let register = Vec::from_iter(plan.filers(night).map(label));
    let (job, cold) = (plan.calendar.job(night), plan.calendar.is_cold(night));
    let cells = || catalogue.cells.iter();
    let mut axes = vec![("cell", Vec::from_iter(cells().map(|cell| &cell.name)))];
    let mut maps = Vec::new();
    let mut params = Vec::new();
    if !register.is_empty() {
        axes.push(("filer", register.iter().collect()));
    }
    if job.level().is_some() {
        axes.push(("group", catalogue.groups.iter().collect()));
        maps.push(("group_of", Vec::from_iter(cells().map(|cell| cell.group))));
        params.push(("limit", Vec::from_iter(cells().map(|cell| cell.limit))));
    }
    let readers = READERS.iter().zip(&plan.reader_keys).map(|(name, key)| format!("{name} {key}"));
    let readers = Vec::from_iter(readers);
    if plan.calendar.has_readers(&plan.load, night) {
        axes.push(("reader key", readers.iter().collect()));
    }
    digest("proposal", &(night_name(night), (source, axes, maps, params), cutoff_unix_s, cold))
}

/// A job with filers lists their seats after its columns.
pub(super) fn outcome_digest(
    statuses: &[usize],
    columns: &[Column],
    seats: Option<&Vec<Option<i128>>>,
    has_keys: bool,
) -> String {
    let outputs = columns.iter().map(|Column { table, name, places, values }| {
        let axes = match *table {
            "cells" => vec!["cell"],
            "groups" => vec!["group"],
            _ if values.len() == statuses.len() => vec!["bank"],
            _ => vec!["bank", "party"],
        };
        let name = if table.is_empty() { name.to_string() } else { format!("{table}.{name}") };
        let is_private = axes[0] == "bank";
        (name, axes, places, is_private, values)
    });
    let seats = seats.map(|values| (SEATS.to_owned(), Vec::new(), &0, false, values));
    // A result with secret keys says that they had the second cleaning.
    let second = vec![Some(2)];
    let cleaning = has_keys.then(|| ("digest of keys".to_owned(), Vec::new(), &0, false, &second));
    digest("outcome", &(statuses, outputs.chain(cleaning).chain(seats).collect::<Vec<_>>()))
}

/// The members' keys, and the fingerprint that every signature binds.
pub(crate) struct Signers {
    pub fingerprint: String,
    keys: Vec<Option<VerifyingKey>>,
}

impl Signers {
    /// Each roster must follow the one before it.
    pub fn of_each(rosters: &[RosterFile]) -> Vec<Self> {
        let mut all = Vec::new();
        rosters.iter().for_each(|roster| all.push(Self::new(roster, all.last())));
        all
    }

    fn new(roster: &RosterFile, before: Option<&Self>) -> Self {
        let cards = roster.members.iter().map(|card| {
            let keys = [card.signing_key, card.link_key, card.exchange_key];
            (&card.name, &card.address, keys.map(|key| key.0.to_vec()))
        });
        let name = &roster.name;
        let cards = cards.collect::<Vec<_>>();
        let fingerprint = match before.map(|before| bytes(&before.fingerprint)) {
            Some(old) if let Some(step) = roster.upgrade.filter(|_| roster.format == 3) => {
                digest_in(3, "roster", &(name, old, cards, step.from, step.to))
            }
            Some(old) if roster.format == 2 => digest_in(2, "roster", &(name, old, cards)),
            old => digest("roster", &(name, old, cards)),
        };
        let keys = roster.members.iter().map(|card| VerifyingKey::from_bytes(&card.signing_key.0));
        Self { fingerprint, keys: keys.map(Result::ok).collect() }
    }

    /// Whether all signatures are on `digest`, and a quorum made them.
    pub(super) fn vouch_for<S>(&self, signed: &Signed<S>, digest: &str) -> bool {
        let message = [bytes(&self.fingerprint), bytes(digest)].concat();
        let is_good = |(member, signature): &(usize, String)| {
            let key = self.keys.get(*member).copied().flatten();
            let pair = key.zip(Signature::from_slice(&bytes(signature)).ok());
            pair.is_some_and(|(key, signature)| key.verify_strict(&message, &signature).is_ok())
        };
        let members: BTreeSet<_> = signed.signatures.iter().map(|(member, _)| member).collect();
        signed.roster == self.fingerprint
            && members.len() >= self.keys.len() - tolerated(self.keys.len())
            && signed.signatures.iter().all(is_good)
    }
}
