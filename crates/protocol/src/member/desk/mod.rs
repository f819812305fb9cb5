//! The bank's own part in sessions: the terms that it approves, its books, and its votes on cut-offs.

mod approvals;
mod books;
mod commands;
mod cutoffs;
mod extensions;
mod latecomers;
mod queries;
mod times;
mod weighing;

pub(crate) use cutoffs::has_reached_cutoff;

use super::{
    filing::{Filings, receipts::OwnReceipts},
    room::Room,
};
use crate::{
    Ledger, Refusal, Resources, SessionId, Terms, TooHeavy, context::cx::Cx,
    decisions::OwnDecisions, ledger::Session, results::Results,
};
use latecomers::Latecomers;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, Mendable, Revision, Table};
use tidewater_program::{Footprint, Plan};
use times::Times;

const CONSENT: Table<(), Consent> = Table::public("desk", 2);
const EXTENSIONS: Table<(), Extensions, Mendable> = Table::public("crossed-extensions", 1);

/// By the name of a night that has crossed a switch, its proposal then and the time that it is extended to.
type Extensions = BTreeMap<String, (Digest, u64)>;

/// The terms that the bank takes books for, until their sessions finish.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Consent {
    pub approvals: BTreeMap<String, Terms>,
    /// The revision and serial of the last decision on each that this disk has seen.
    seen: BTreeMap<String, (Revision, u32)>,
    /// The queries that the node has filed pads for, which the bank may not have approved.
    padded: BTreeSet<String>,
}

/// A session's estimate, held against this party's resources.
struct Weight {
    /// It is unknown if the party lacks the memory even to compile the session's job.
    needs: Option<Footprint>,
    /// Whether this party can afford the session, or why not. It is unknown again when the resources change.
    verdict: Option<Result<(), String>>,
}

pub(crate) struct Desk {
    pub consent: Consent,
    /// The proposals that the bank has approved, and that this node cannot run under this roster.
    unfit: BTreeSet<Digest>,
    filings: BTreeMap<String, Filings>,
    /// The names in `filings`, but for the sessions that [rest](crate::context::rest).
    awake: BTreeSet<String>,
    /// The bank's decisions when it last had the terms of all that they approve.
    taken_up: Option<OwnDecisions>,
    receipts: OwnReceipts,
    resources: Resources,
    pub room: Room,
    /// For each open session whose plan it has.
    weights: BTreeMap<SessionId, Weight>,
    /// For each session that is not sealed.
    times: BTreeMap<String, Times>,
    latecomers: Latecomers,
    extensions: Extensions,
}

impl Desk {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let consent: Consent = CONSENT.get(disk, &()).unwrap_or_default();
        let awake = BTreeSet::from_iter(consent.approvals.keys().chain(&consent.padded).cloned());
        let filings = awake.iter().map(|name| (name.clone(), Filings::load(disk, name))).collect();
        Self {
            awake,
            taken_up: None,
            consent,
            unfit: BTreeSet::new(),
            filings,
            receipts: OwnReceipts::default(),
            resources: Resources::default(),
            room: Room::load(disk),
            weights: BTreeMap::new(),
            times: BTreeMap::new(),
            latecomers: Latecomers::load(disk),
            extensions: EXTENSIONS.salvage(disk, &()).unwrap_or_default(),
        }
    }

    pub fn approves(&self, terms: &Terms) -> bool {
        self.consent.approvals.get(&terms.name) == Some(terms)
    }

    /// The [carried](crate::Nights::carried) proposals, but for those that this node cannot run under this roster.
    pub fn carried(&self, ledger: &Ledger) -> BTreeMap<String, Digest> {
        let fit = ledger.names.carried().filter(|(_, proposal)| !self.unfit.contains(proposal));
        fit.map(|(name, proposal)| (name.clone(), proposal)).collect()
    }

    /// The names of the approvals that this node has yet to take up, as it lacks their terms.
    pub fn lacked_terms(&self, own: &crate::decisions::OwnDecisions) -> Vec<String> {
        let is_lacked = |(name, digest): &(&str, Digest)| {
            !self.consent.approvals.contains_key(*name) && !self.unfit.contains(digest)
        };
        own.approvals().filter(is_lacked).map(|(name, _)| name.to_owned()).collect()
    }

    /// The bank's submissions to a session. A bank deals figures only to a session that it approved.
    pub fn filings(&mut self, session: &Session) -> Option<&mut Filings> {
        let deals = self.approves(&session.terms) || session.terms.kept.is_query;
        deals.then(|| self.filings.get_mut(&session.terms.name))?
    }

    /// Whether the bank has a book for a session that has yet to come to its end.
    pub fn awaits_receipt(&self, session: &Session) -> bool {
        self.filings.get(&session.terms.name).is_some_and(Filings::awaits_receipt)
    }

    /// How long an unsealed session has been waiting.
    pub fn times(&self, name: &str) -> Times {
        self.times.get(name).copied().unwrap_or_default()
    }

    /// The refusal for a session that takes no more books, if this is one.
    fn closure(&self, cx: &Cx, name: &str) -> Option<Refusal> {
        let closed = || Refusal::Closed(name.to_owned());
        if let Some(session) = cx.ledger.session_named(name) {
            return (!session.takes_books()).then(closed);
        }
        match cx.ledger.names.ending(name) {
            Some(ending) => Some(Refusal::Ended(name.to_owned(), ending)),
            None => cx.ledger.names.contains(name).then(closed),
        }
    }

    /// The terms that the bank takes books for, but for those of the sessions that rest.
    fn awake_terms(&self) -> impl Iterator<Item = &Terms> {
        self.awake.iter().filter_map(|name| self.consent.approvals.get(name))
    }

    pub fn resources(&self) -> &Resources {
        &self.resources
    }

    pub fn holds_others_than(&self, resources: &Resources) -> bool {
        self.resources.held != resources.held
    }

    pub fn set_resources(&mut self, resources: Resources) {
        if self.resources != resources {
            self.resources = resources;
            self.weights.values_mut().for_each(|weight| weight.verdict = None);
        }
    }

    /// Works out whether this party can afford a session. Once it has approved one, a disk that has
    /// filled up since is no reason to stop: the estimate may be high, and the quorum may need it.
    pub fn weigh(&mut self, session: &Session, plan: &Plan) {
        if self.weights.get(&session.id).is_none_or(|it| it.verdict.is_none()) {
            let disk = self.resources.disk.filter(|_| !self.approves(&session.terms));
            let known = self.weights.get(&session.id).and_then(|it| it.needs);
            let needs = known.unwrap_or_else(|| plan.footprint().when(session.terms.cold));
            let shortfall = Resources { disk, ..self.resources.clone() }.shortfall(&needs);
            self.note_weight(session, Some(needs), shortfall);
        }
    }

    /// Has it do no work for a session whose job it cannot compile.
    pub fn stand_aside(&mut self, session: &Session, cause: TooHeavy) {
        self.note_weight(session, None, Some(cause.to_string()));
    }

    fn note_weight(&mut self, session: &Session, needs: Option<Footprint>, lack: Option<String>) {
        if let Some(cause) = &lack {
            tracing::warn!(
                session = session.terms.name,
                cause,
                "this node cannot afford a session"
            );
        }
        self.weights.insert(session.id, Weight { needs, verdict: Some(lack.map_or(Ok(()), Err)) });
    }

    /// What this party lacks for a session, if it is known to lack anything.
    pub fn shortfall(&self, session: &Session) -> Option<&String> {
        self.weights.get(&session.id)?.verdict.as_ref()?.as_ref().err()
    }

    /// Why this party does no work for a session, if it does none.
    pub fn why_idle(&self, session: &Session) -> Option<&'static str> {
        if self.resources.held.contains(&session.terms.name) {
            return Some("this node is set to hold it, and does no work for it");
        }
        if self.shortfall(session).is_some() {
            return Some("this node lacks the memory or the disk for it, and does no work for it");
        }
        // A vote alone stops nothing, or it would count as one more fault.
        session.is_abandoned().then_some("a quorum has abandoned it")
    }

    /// Erases the figures of the sessions whose results are here, unless they await an annex.
    pub fn erase_delivered(&mut self, cx: &mut Cx, results: &Results) {
        let delivered = self.filings.iter_mut().filter(|(name, _)| results.named(name).is_some());
        let delivered = delivered.filter(|(name, _)| !cx.ledger.awaits_annex(name));
        delivered.for_each(|(_, filings)| filings.erase_figures(cx.disk));
    }

    /// Erases the figures and approvals of finished sessions.
    pub fn tidy(&mut self, cx: &mut Cx, results: &Results) {
        if cx.thorough {
            self.weights.retain(|id, _| cx.ledger.sessions.contains_key(id));
        }
        let live =
            |name: &String| !results.is_finished(cx.ledger, name) || cx.ledger.awaits_annex(name);
        for name in self.awake.iter().filter(|name| !live(name)) {
            let Some(filings) = self.filings.get_mut(name) else { continue };
            filings.erase_figures(cx.disk);
            if !filings.awaits_receipt() {
                self.filings.remove(name);
                self.consent.approvals.remove(name);
                self.consent.seen.remove(name);
                self.consent.padded.remove(name);
                CONSENT.put(cx.disk, &(), &self.consent);
            }
        }
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(CONSENT), table(EXTENSIONS));
