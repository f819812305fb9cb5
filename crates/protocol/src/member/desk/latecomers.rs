//! How long late sessions have waited for their remaining banks.
//!
//! The time is saved, so that no restart begins a wait anew. It counts only while the node runs, and by its monotonic
//! clock. So neither an outage nor a wrong clock shortens the wait.

use crate::{
    Cutoff,
    context::{cx::Cx, waits::Wait},
    ledger::Session,
};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Disk, Mendable, Table};

/// Seconds, by the session's name, with the cut-off that it is late for.
type Waited = BTreeMap<String, (Cutoff, u64)>;

const WAITED: Table<(), Waited, Mendable> = Table::public("late-waits", 1);

/// The most of a wait that a crash can lose.
const SAVED_WITHIN: Duration = Duration::from_secs(2);

pub(super) struct Latecomers {
    waited: Waited,
    /// Up to when each wait is counted in that.
    counted: BTreeMap<String, Duration>,
}

fn awaits_latecomers(cx: &Cx, session: &Session) -> bool {
    !session.is_sealed() && session.closing.is_late && session.has_books(cx.committee)
}

impl Latecomers {
    pub fn load(disk: &mut dyn Disk) -> Self {
        Self { waited: WAITED.salvage(disk, &()).unwrap_or_default(), counted: BTreeMap::new() }
    }

    /// Whether a session is late, and has had a quorum of books for long enough. The first call starts its wait.
    pub fn have_had_their_time(&mut self, cx: &mut Cx, session: &Session) -> bool {
        if !awaits_latecomers(cx, session) {
            return false;
        }
        let (name, now) = (&session.terms.name, cx.now());
        let counted = self.counted.entry(name.clone()).or_insert(now);
        let (_, seconds) = self.waited.entry(name.clone()).or_insert((session.closing.cutoff, 0));
        let left = cx.wait(Wait::Latecomers).saturating_sub(Duration::from_secs(*seconds));
        let end = *counted + left;
        if now >= end {
            return true;
        }
        let more = (now - *counted).as_secs();
        if more > 0 {
            *seconds += more;
            *counted += Duration::from_secs(more);
            WAITED.put(cx.disk, &(), &self.waited);
        }
        cx.wake_at(end.min(now + SAVED_WITHIN));
        false
    }

    /// Forgets the waits that have ended.
    pub fn tidy(&mut self, cx: &mut Cx) {
        let before = self.waited.len();
        self.waited.retain(|name, (cutoff, _)| {
            let session = cx.ledger.session_named(name);
            session.is_some_and(|it| it.closing.cutoff == *cutoff && awaits_latecomers(cx, it))
        });
        self.counted.retain(|name, _| self.waited.contains_key(name));
        match self.waited.len() {
            len if len == before => {}
            0 => WAITED.remove(cx.disk, &()),
            _ => WAITED.put(cx.disk, &(), &self.waited),
        }
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(WAITED));
