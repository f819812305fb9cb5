//! What the status says of the standing orders.

use crate::{
    api::{EndedNight, MissingNight, ResultSummary, Right, Scheduled},
    authorization,
    hub::NodeView,
    standing::Standing,
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Digest;
use tidewater_protocol::{
    Cutoff, Phase,
    decisions::Subject,
    orders::is_waiting_book,
    orders::{LATEST_JOIN_S, LOOK_BACK_S, Remark},
    series::{Series, Signer},
};

const PENDING: &str = "a change of this order waits for the ledger";
const NO_TABLES: &str = "it waits for a publication, and for `schedule review` at more banks than can be faulty. As many can \
     give their own tables to `schedule set` instead";
const BY_HAND: &str = "each bank gives `tidewater approve` its name and the same new `--cutoff`, or skips it with \
     `tidewater cancel`";

impl Standing {
    /// [`Standing::next`], but for sessions that have their results, or that this bank or a quorum has cancelled.
    pub fn upcoming(&self, view: &NodeView, unix_s: u64) -> Scheduled {
        self.first(unix_s, |name| !view.is_passed_over(name))
    }

    /// The last night before `next` that has a result. No rerun or what-if stands for one.
    fn last_delivered<'a>(&self, view: &'a NodeView, next: &Scheduled) -> Option<&'a str> {
        let names = BTreeSet::from_iter(view.results.iter().map(|result| &*result.name));
        names.into_iter().rfind(|name| *name < &*next.name && self.is_night(name, None))
    }

    /// The first night after this order's last result, if its cut-off has passed.
    fn missing(&self, view: &NodeView, next: &Scheduled, now_s: u64) -> Option<MissingNight> {
        let last = self.last_delivered(view, next);
        let since_s = (self.since_unix_ms / 1000).max(now_s.saturating_sub(LOOK_BACK_S));
        let is_owed = |name: &str| {
            let has_run_again =
                view.interruption(name).is_some() && view.reruns(name).next().is_some();
            !view.is_cancelled(name) && !view.ran_earlier(name) && !has_run_again
        };
        let night = self.first(since_s, |name| Some(name) > last && is_owed(name));
        let Scheduled { name, cutoff_unix_s, .. } = night;
        let extended_s = view.session(&name).and_then(|session| session.extended_to);
        let cutoff_unix_s = extended_s.unwrap_or(cutoff_unix_s);
        (cutoff_unix_s <= now_s).then_some(MissingNight { name, cutoff_unix_s })
    }

    /// Whether a night of this order's has passed with no sign of an approval. It then opens only for waiting books.
    fn is_missed(&self, view: &NodeView, night: &Scheduled, now_s: u64) -> bool {
        let (engine, name, cutoff_s) = (&view.engine, &night.name, night.cutoff_unix_s);
        let is_offered =
            engine.approvals.iter().any(|it| it.name == *name && it.cutoff == Cutoff::At(cutoff_s));
        let callers = |it: &Series| engine.series.decisions.callers(name, it.terms);
        let due = engine.decisions.latest(&Subject::Due(name.clone()));
        let is_called = view.followed(self).map_or(0, callers) > 0
            || due.is_some_and(|due| due.in_force().is_some() && !is_waiting_book(due));
        let is_known = view.session(name).is_some()
            || view.order_view().has_run(name)
            || engine.carried.contains_key(name)
            || view.ran_earlier(name)
            || view.is_passed_over(name);
        view.is_in_force(self)
            && (self.since_unix_ms / 1000 + 1..=now_s).contains(&cutoff_s)
            && !(is_offered || is_called || is_known)
    }

    /// How such a night comes to run, to follow "the night".
    fn way_to_open(&self) -> String {
        match self.for_engine().is_query() {
            true => format!("does not open by itself. To run it, {BY_HAND}"),
            false => format!(
                "opens late once more banks than can be faulty have submitted a book for it. Or {BY_HAND}"
            ),
        }
    }

    /// What to say of the nights since this order's last result that no bank has approved, if there are any.
    fn missed(&self, view: &NodeView, next: &Scheduled, now_s: u64) -> Option<String> {
        let last = self.last_delivered(view, next);
        let mut nights = self.due_between(now_s.saturating_sub(LATEST_JOIN_S), now_s);
        nights.retain(|it| Some(&*it.name) > last && self.is_missed(view, it, now_s));
        let names = match &nights[..] {
            [] => return None,
            [night] => night.name.clone(),
            [first, .., last] => {
                format!("{} nights from {} to {}", nights.len(), first.name, last.name)
            }
        };
        Some(format!(
            "this node has seen no approval in time for {names}. Such a night {}",
            self.way_to_open()
        ))
    }

    /// The latest night since this order's last result that was due, and has ended without one.
    fn ended(&self, view: &NodeView, next: &Scheduled, now_s: u64) -> Option<EndedNight> {
        let last = self.last_delivered(view, next);
        // An earlier roster's names are known only by their tags, so the calendar must supply them.
        let due = self.due_between(now_s.saturating_sub(LOOK_BACK_S), now_s).into_iter().rev();
        let mut due = due.take_while(|night| Some(&*night.name) > last);
        let (name, ending) =
            due.find_map(|night| view.ending(&night.name).map(|it| (night.name, it)))?;
        if view.reruns(&name).any(|rerun| view.follows_the_end(rerun, &name)) {
            return None;
        }
        let is_last = !view.latest().is_some_and(|latest| view.follows_the_end(latest, &name));
        Some(EndedNight { name, cause: ending.to_string(), is_last })
    }

    /// What keeps its series from giving it nights, if anything does.
    fn trouble(&self, view: &NodeView) -> Option<Remark> {
        let service = view.service.as_ref().filter(|_| view.is_in_force(self))?;
        let (prefix, bank, own) = (&self.timetable.prefix, service.bank(), self.named.terms);
        if let Some(cause) = self.withholds_consent(&self.job) {
            return Some(Remark::error(cause));
        }
        if let Some(left) =
            self.timetable.follow.as_ref().filter(|it| !service.banks().contains(it))
        {
            return Some(Remark::error(format!(
                "it follows {left}, which is no longer a member; set the order again with another \
                 `--publisher`"
            )));
        }
        if let Some(series) = view.followed(self) {
            let objection = view.engine.series.objections.get(prefix);
            return (series.terms.publisher.is_some() && series.in_force().is_none()).then(
                || match (&series.reviewed, objection) {
                    (Some(_), None) => Remark::note("the members are checking its tables".into()),
                    (None, _) => Remark::note(NO_TABLES.into()),
                    (_, Some(_)) => {
                        Remark::error(format!("the reviewed tables do not fit, so {NO_TABLES}"))
                    }
                },
            );
        }
        let others = view.camps(prefix, own)[1].join(", ");
        let differ = format!("the orders of {others} name other standing terms");
        Some(match view.series(prefix).map(|series| series.terms.publisher) {
            Some(publisher)
                if publisher == Some(Signer::member(bank)) && own.publisher.is_none() =>
            {
                Remark::error(format!(
                    "{differ}, with this bank as their publisher; add `--follow {bank}` to this one"
                ))
            }
            Some(None) if own.publisher.is_none() => Remark::note(differ),
            Some(_) => Remark::error(format!(
                "{differ}, which are in force. All must have the same program, publisher, --allow, \
                 --max-change-percent and --max-holidays"
            )),
            None if own.publisher.is_none() => return None,
            None if others.is_empty() => Remark::note("it waits for a quorum's orders".into()),
            None => Remark::error(format!(
                "{differ}, and none have a quorum, so nothing can be published"
            )),
        })
    }
}

impl NodeView {
    /// The results that are named after a night.
    fn reruns(&self, night: &str) -> impl Iterator<Item = &ResultSummary> {
        self.results.iter().filter(move |it| it.name.starts_with(night) && !it.abandoned)
    }

    /// Whether this bank has cancelled a session, or a quorum has ended it.
    pub fn is_cancelled(&self, name: &str) -> bool {
        self.order_view().is_cancelled(name)
    }

    /// Whether a standing order goes on with the night after this one.
    pub fn is_passed_over(&self, name: &str) -> bool {
        self.order_view().is_passed_over(name)
    }

    /// The digest of this bank's terms for each session that is open, or that it has approved. The log has
    /// its approvals that a restored disk lacks.
    pub fn own_approvals(&self) -> BTreeMap<&str, Digest> {
        let approvals = self.engine.decisions.approvals();
        let logged = approvals.filter(|(name, _)| !self.has_cancelled(name));
        let held = self.engine.sessions.iter().map(|session| (&*session.name, session.proposal));
        logged.chain(held).collect()
    }

    /// The remark on a session, as the token of the request in hand may see it.
    fn remark(&self, order: &Standing, name: &str) -> Remark {
        if self.is_pending(order) {
            return Remark::note(PENDING.into());
        }
        if let Some(cause) = self.objection(order) {
            return Remark::error(cause);
        }
        let remark = self.engine.orders.remarks.get(name).cloned().unwrap_or_default();
        let trouble =
            order.trouble(self).filter(|it| it.error.is_some() || remark == Remark::default());
        let remark = trouble.unwrap_or(remark);
        let may_read_terms = authorization::has_any(&[Right::Read, Right::Approve]);
        if may_read_terms { remark } else { remark.without_terms() }
    }

    /// Why an order approves nothing until it is set again, if so.
    pub fn objection(&self, order: &Standing) -> Option<String> {
        self.order_view().objection(&order.for_engine())
    }

    /// The warning that a series' newest publication needs reviews, if it does. The cause may quote
    /// its tables.
    fn waiting_publication(&self, prefix: &str) -> Option<String> {
        let (cause, newest) =
            self.engine.series.objections.get(prefix).zip(self.series(prefix)?.newest())?;
        let cause =
            authorization::has_any(&[Right::Read, Right::Approve]).then(|| format!(", as {cause}"));
        Some(format!(
            "revision {} of its tables needs reviews{}",
            newest.revision,
            cause.unwrap_or_default()
        ))
    }

    /// Each order's next session, the earliest first.
    pub fn scheduled(&self, now_s: u64) -> Vec<Scheduled> {
        let describe = |order: &Standing| {
            let night = order.upcoming(self, now_s);
            let remark = self.remark(order, &night.name);
            let note = remark.note.or_else(|| self.waiting_publication(&night.prefix));
            let notes = note.into_iter().chain(order.missed(self, &night, now_s));
            Scheduled {
                note: notes.reduce(|first, second| format!("{first}; {second}")),
                error: remark.error,
                differing: std::mem::take(&mut self.camps(&night.prefix, order.named.terms)[1]),
                missing: order.missing(self, &night, now_s),
                ended: order.ended(self, &night, now_s),
                ..night
            }
        };
        let mut all: Vec<_> = self.given_orders().values().map(|order| describe(order)).collect();
        all.sort_by_key(|night| night.cutoff_unix_s);
        all
    }

    /// Takes note of a book for a session that is not here. That may open a night which an order has missed.
    pub fn note_waiting_book(&self, name: &str) {
        let now_s = super::clocks::common_unix_ms(self) / 1000;
        let is_missed = |order: &Standing| {
            order.named(name).is_some_and(|night| {
                now_s < night.cutoff_unix_s + LATEST_JOIN_S
                    && order.is_missed(self, &night, now_s)
                    && !order.for_engine().is_query()
            })
        };
        if let Some(service) = &self.service
            && self.given_orders().values().any(|order| is_missed(order))
        {
            service.tell(tidewater_protocol::Input::BookWaits(name.to_owned()));
        }
    }

    /// When a standing order will approve the session of this name, to follow "its standing order",
    /// and whether waiting for that may help.
    pub fn awaited_approval(&self, name: &str) -> Option<(String, bool)> {
        let now_s = super::clocks::common_unix_ms(self) / 1000;
        let orders = self.given_orders();
        let (order, night) = orders.values().find_map(|it| Some((it, it.named(name)?)))?;
        let due = jiff::Timestamp::from_second(night.approval_unix_s as i64).ok()?;
        let remark = self.remark(order, name);
        let is_ahead = now_s < night.cutoff_unix_s;
        // A node that was paused has yet to see the others' approvals, so their absence says nothing.
        let was_ordered = order.since_unix_ms / 1000 < night.cutoff_unix_s;
        let may_join = self.session(name).is_some_and(|it| it.phase == Phase::Open)
            || was_ordered && now_s < night.cutoff_unix_s + LATEST_JOIN_S;
        Some(match (remark.error, remark.note) {
            _ if self.has_cancelled(name) => {
                let cause = "passes over it, as the bank has cancelled it; `tidewater approve` with a \
                             higher `--revision` takes that back";
                (cause.into(), false)
            }
            // Somebody may yet mend it.
            (Some(error), _) => (format!("cannot approve it: {error}"), is_ahead || may_join),
            // The job waits on, so that it files as soon as the banks have approved the night.
            _ if may_join && order.is_missed(self, &night, now_s) => (
                format!(
                    "has seen no bank approve it by its cut-off. The night {}",
                    order.way_to_open()
                ),
                true,
            ),
            (None, Some(note)) => (format!("has not yet: {note}"), true),
            _ if now_s < night.approval_unix_s => {
                (format!("approves it at {due} at the earliest, so try again then"), true)
            }
            _ if is_ahead => ("is about to, so try again shortly".into(), true),
            _ if may_join => {
                ("joins it if others have approved it, so try again shortly".into(), true)
            }
            _ => return None,
        })
    }
}
