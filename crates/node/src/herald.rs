//! Issues this member's [bulletin](Bulletin) to its peers.

use crate::{
    api::cutoff_unix_s,
    filing::{Bulletin, SeriesDay, SignedBulletin},
    handover::notice::Notice,
    hub::{Hub, NodeView, unix_ms},
    service::Service,
};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};
use tidewater_base::{Party, Revision};
use tidewater_log::others;
use tidewater_protocol::{SessionStatus, decisions::Subject, orders::date_in};

/// How often the node looks for a change in what its bulletin would say.
const PERIOD: Duration = Duration::from_millis(500);

/// Issues this member's bulletins under one roster.
#[derive(Default)]
pub(crate) struct Herald {
    last: Option<SignedBulletin>,
    looked_at: Option<Instant>,
}

impl Herald {
    /// Tells all peers, if the bulletin has changed or is due for renewal.
    pub fn tend(&mut self, hub: &Hub, view: &NodeView, service: &Service) {
        // Until the node is active, its orders may be those of a backup.
        if !view.engine.active || self.looked_at.is_some_and(|then| then.elapsed() < PERIOD) {
            return;
        }
        self.looked_at = Some(Instant::now());
        let fresh = compose(view, service.bank(), unix_ms());
        let stands = self.last.as_ref().is_some_and(|SignedBulletin { bulletin: last, .. }| {
            let age = Duration::from_millis(last.issued_unix_ms.abs_diff(fresh.issued_unix_ms));
            age < Bulletin::RENEWAL
                && (&last.listener, &last.series) == (&fresh.listener, &fresh.series)
        });
        if !stands {
            let identity = &service.identity;
            let signed = fresh.sign(&identity.secrets);
            hub.bulletins.keep(&identity.roster, identity.me, signed.clone());
            Notice::Bulletin(signed.clone()).send(&service.network, others(identity).iter());
            self.last = Some(signed);
        }
    }

    /// Tells a peer whose link has come up, since it may have restarted.
    pub fn greet(&self, service: &Service, peer: Party) {
        if let Some(signed) = self.last.clone() {
            Notice::Bulletin(signed).send(&service.network, [peer]);
        }
    }
}

fn compose(view: &NodeView, bank: &str, now_ms: u64) -> Bulletin {
    let listener = view.listener_url.clone();
    let mut bulletin =
        Bulletin { bank: bank.into(), issued_unix_ms: now_ms, listener, series: BTreeMap::new() };
    for prefix in view.given_orders().into_keys() {
        let Some(order) = view.newest_order(&prefix) else { continue };
        let day = |(starts_unix_s, ends_unix_s)| {
            let (date, names) = view.nights_on(order, starts_unix_s);
            let nights = names.iter().map(|name| name[prefix.len()..].to_owned()).collect();
            SeriesDay { date: date.to_string(), starts_unix_s, ends_unix_s, nights }
        };
        let days = order.days_around(now_ms / 1000).into_iter().map(day);
        bulletin.series.insert(Bulletin::mark(&prefix), days.collect());
    }
    for prefix in view.lost_orders() {
        let day = view.engine.sessions.iter().filter_map(|it| part_of_its_day(view, &prefix, it));
        let mut day =
            day.filter(|it| (it.starts_unix_s..it.ends_unix_s).contains(&(now_ms / 1000)));
        bulletin.series.insert(Bulletin::mark(&prefix), Vec::from_iter(day.next()));
    }
    bulletin
}

/// What the ledger shows of a night's day, if a lost order has approved it as that day's only one. A date has begun
/// in every time zone by noon UTC, and lasts at least until its cut-off.
fn part_of_its_day(view: &NodeView, prefix: &str, night: &SessionStatus) -> Option<SeriesDay> {
    let date = date_in(&night.name, prefix)?;
    let suffix = format!("-{date}");
    let noon = date.at(12, 0, 0, 0).to_zoned(jiff::tz::TimeZone::UTC).ok()?.timestamp();
    let approval = view.engine.decisions.logged(&Subject::Approval(night.name.clone()))?;
    let is_planned =
        approval.revision == Revision::BY_ORDER && night.name[prefix.len()..] == suffix;
    let starts_unix_s = u64::try_from(noon.as_second()).ok()?;
    let ends_unix_s = cutoff_unix_s(night.cutoff).filter(|_| is_planned)?;
    Some(SeriesDay { date: date.to_string(), starts_unix_s, ends_unix_s, nights: vec![suffix] })
}
