//! What a node does for the standing orders in its engine, and what an operator does to them.
//!
//! Nights come by moving the banks' clocks on. No bank files, and each holds its orders' nights, since
//! other runs cover all that follows an opening.

use crate::World;
use jiff::{civil::Time, tz::TimeZone};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};
use tidewater_base::{Digest, Party, Revision};
use tidewater_protocol::{
    Input, Proposal, Resources,
    decisions::{Command, Value},
    orders::{Calendar, OrderHost, Orders, Setback, StandingOrder},
    series::{Day, Fixed, Order, StandingTerms},
};

/// The prefix of every simulated order.
pub const PREFIX: &str = "daily";
/// The hour of each day's cut-off. A night is due 12 hours before.
pub const CUTOFF_HOUR: u64 = 18;
const FIRST_DAY: u16 = 22_000;
const HOUR_S: u64 = 3600;
/// No run has more nights.
pub(crate) const MAX_NIGHTS: usize = 32;

/// The name of the night on this day of a run.
pub fn night(day: usize) -> String {
    format!("{PREFIX}-{}", Day(FIRST_DAY + day as u16))
}

/// The time since the Unix epoch at this hour of a run's day.
pub fn hour(day: usize, hour: u64) -> Duration {
    Duration::from_secs(((u64::from(FIRST_DAY) + day as u64) * 24 + hour) * HOUR_S)
}

/// A daily order on these terms, which a bank sets at the start of a day.
pub fn daily(terms: &StandingTerms, day: usize) -> Arc<StandingOrder> {
    let (set_unix_ms, id) = (hour(day, 0).as_millis() as u64, terms.id());
    let document = Digest::of("tidewater 1 simulated order", &(id, set_unix_ms));
    let calendar = Calendar {
        prefix: PREFIX.into(),
        times: vec![Time::constant(CUTOFF_HOUR as i8, 0, 0, 0)],
        zone: TimeZone::UTC,
        days: Vec::new(),
        holidays: [].into(),
        lead_s: 12 * HOUR_S,
    };
    Arc::new(StandingOrder {
        named: Order { document, terms: id, tables: None },
        calendar,
        set_unix_ms,
        since_unix_ms: set_unix_ms,
        job: terms.job.clone(),
        cold: terms.cold,
        publishing: terms.publishing.clone(),
        gives_tables: false,
        last_night: None,
        previous: None,
    })
}

/// An approval that a bank's order has given.
#[derive(Clone)]
pub struct Ordered {
    /// What it has approved.
    pub proposal: Proposal,
    /// The version that it has built that from, if it has.
    pub version: Option<Fixed>,
    /// The time on the bank's clock.
    pub at: Duration,
}

/// A node's part in its bank's orders.
#[derive(Default)]
pub(crate) struct OrderShelf {
    /// The saved orders, which are lost and restored with the engine's disk.
    pub saved: Orders,
    pub backup: Orders,
    host: Arc<Host>,
    /// How far the clock of each linked peer was ahead at the last turn.
    pub clock_skews_ms: Vec<i64>,
    /// Every approval that has been committed, on any disk.
    ordered: Vec<Ordered>,
}

#[derive(Default)]
struct Host {
    /// What the bank's policy says of every job, if it forbids them.
    objection: Mutex<Option<String>>,
    /// What it has been readied for, by the digests.
    prepared: Mutex<BTreeMap<Digest, (Proposal, Option<Fixed>)>>,
}

impl OrderHost for Host {
    fn prepare(
        &self,
        proposal: &Proposal,
        digest: Digest,
        version: Option<&Fixed>,
    ) -> Result<Option<Resources>, Setback> {
        if let Some(cause) = self.objection.lock().expect("one thread").clone() {
            return Err(Setback::Policy(cause));
        }
        let mut prepared = self.prepared.lock().expect("one thread");
        prepared.insert(digest, (proposal.clone(), version.cloned()));
        Ok(None)
    }

    fn fault(&self, _: &Proposal, _: &[String]) -> Option<Setback> {
        None
    }
}

impl OrderShelf {
    /// What tells an engine of the saved orders, if there are any.
    pub fn input(&self) -> Option<Input> {
        let input = || Input::Orders(self.saved.clone().into(), self.host.clone());
        (!self.saved.documents.is_empty()).then(input)
    }

    /// Notes an approval. The host must have been asked first.
    pub fn note(&mut self, digest: Digest, at: Duration) {
        let prepared = self.host.prepared.lock().expect("one thread").remove(&digest);
        let (proposal, version) = prepared.expect("an order asks its host before each approval");
        self.ordered.push(Ordered { proposal, version, at });
    }
}

impl World {
    /// Has every party hold the orders' nights, and sets all clocks to the start of a day.
    pub fn begin_day(&mut self, day: usize) {
        let resources =
            Resources { held: (0..MAX_NIGHTS).map(night).collect(), ..Resources::default() };
        for party in self.scenario.committee.all().iter() {
            self.nodes[party].resources = Some(resources.clone());
            self.tell(party, Input::Resources(resources.clone()));
            self.set_time(party, hour(day, 0));
        }
    }

    /// Sets a party's wall clock to show this time now. A running node believes that only after a while.
    pub fn set_time(&mut self, party: Party, unix: Duration) {
        self.set_clock(party, unix - self.now());
    }

    /// Puts an order on a party's disk, as `recover` does. That by itself orders nothing.
    pub fn save_order(&mut self, party: Party, order: &Arc<StandingOrder>) {
        let shelf = &mut self.nodes[party].orders;
        if shelf.saved.documents.insert(order.digest(), order.clone()).is_none() {
            let input = shelf.input().expect("it has an order");
            self.tell(party, input);
        }
    }

    /// Saves an order, and posts the decision that puts it in force. Says whether the node has taken that.
    pub fn set_order(&mut self, party: Party, order: &Arc<StandingOrder>, revision: u64) -> bool {
        self.save_order(party, order);
        let revision = Revision::new(revision).expect("a test gives a valid revision");
        let start = Command::Start(order.subject(), revision, Value::Order(order.named));
        self.command(party, start.into()).is_ok()
    }

    /// Has a bank's policy forbid every job for this cause, or none.
    pub fn set_policy(&mut self, party: Party, objection: Option<&str>) {
        *self.nodes[party].orders.host.objection.lock().expect("one thread") =
            objection.map(Into::into);
    }

    /// The approvals that a bank's orders have given under this roster, oldest first.
    pub fn ordered(&self, party: Party) -> &[Ordered] {
        &self.nodes[party].orders.ordered
    }
}
