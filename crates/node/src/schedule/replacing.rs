//! Works out which books the layout that a new order replaces may have read, for [its note](crate::standing::former).

use crate::{
    hub::NodeView,
    layouts::{document, for_night, is_approved_by_hand},
    standing::{
        Standing,
        former::{FormerLayout, FormerLayouts},
    },
};
use std::collections::BTreeSet;
use tidewater_base::Revision;
use tidewater_protocol::{
    Phase,
    decisions::{Decision, Subject, Value},
    orders::{LOOK_BACK_S, date_in},
};

impl Standing {
    /// The same order, with the note on the layout that it replaces now under this revision.
    pub fn noting_former_layouts(self, revision: Revision, view: &NodeView, now_ms: u64) -> Self {
        let prefix = &self.timetable.prefix;
        let decision = view.decision_on(prefix).filter(|it| it.has_stood());
        let earlier = decision.and_then(|it| document(view, it)).map(|it| &**it);
        // The timetable also names the nights that only a lost disk has approved.
        let timetable = earlier.or(decision.filter(|it| !it.ended).map(|_| &self));
        let nights = nights_not_over(view, prefix, timetable, now_ms);

        let first = Decision::start(revision, Value::Nothing);
        let known = FormerLayouts::of(decision.unwrap_or(first), earlier);
        let mut note = known.passed_on((&self, revision), earlier, &nights);
        // A node cannot tell a restore from a restart. It knows every book only since its own start.
        let uptime_ms = view.started.map_or(0, |start| start.elapsed().as_millis() as u64);
        let start_ms = now_ms.saturating_sub(uptime_ms);
        for night in nights {
            let is_unseen = earlier.is_none_or(|order| {
                let began_s = order.named(&night).filter(|_| !is_approved_by_hand(view, &night));
                let began_ms = began_s.map_or(0, |it| it.approval_unix_s * 1000);
                order.set_unix_ms.max(began_ms) <= start_ms
            });
            let filed = view.engine.decisions.latest(&Subject::Book(night.clone()));
            let last = if is_unseen { Some(u64::MAX) } else { filed.map(|it| it.revision.get()) };
            let layout = match (decision, earlier) {
                (None, _) => Some(FormerLayout::Nothing),
                (_, None) => Some(FormerLayout::Lost),
                (_, Some(order)) => for_night(view, order, &night).map(FormerLayout::Text),
            };
            if let Some((layout, last)) = layout.zip(last) {
                note.add(layout, night.clone(), last);
            }
            let is_unopened = view.session(&night).is_none_or(|it| it.phase == Phase::Approving);
            if is_unopened && view.engine.decisions.has_ended(&Subject::Approval(night.clone())) {
                note.take_back(&night);
            }
        }
        self.with_note(&note)
    }
}

/// A series' nights that the bank has approved, or that are due by a timetable, and that may still take a book.
fn nights_not_over(
    view: &NodeView,
    prefix: &str,
    timetable: Option<&Standing>,
    now_ms: u64,
) -> BTreeSet<String> {
    let approved = view.engine.decisions.all().filter_map(|(subject, _)| match subject {
        Subject::Approval(name) if date_in(name, prefix).is_some() => Some(name.clone()),
        _ => None,
    });
    let now_s = now_ms / 1000;
    let due = timetable.map(|it| it.due_between(now_s.saturating_sub(LOOK_BACK_S), now_s));
    let is_over = |name: &String| match view.session(name) {
        Some(session) => session.phase > Phase::Open,
        None => view.has_run(name) || view.ran_earlier(name),
    };
    let due = due.into_iter().flatten().map(|night| night.name);
    approved.chain(due).filter(|name| !is_over(name)).collect()
}
