//! What one filer may ask of this listener.

use super::places::Tally;
use crate::api::{Code, Problem};
use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};

/// A filer's requests may come this often, after a burst.
const SPACING: Duration = Duration::from_secs(1);
const BURST: u32 = 8;
/// How often in a session it may do each costly thing without a pause.
const FREE: u32 = 8;
/// The pause before the next. It doubles each time, so a night has few more, and yet nobody is shut
/// out whose transfers had to make way.
const FIRST_PAUSE: Duration = Duration::from_secs(10);

/// Stands for the proposal of a result that this member cannot open.
pub(super) const UNKNOWN_TERMS: Digest = Digest([0; 32]);

/// Something that costs this member far more than it costs the filer to ask.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Costly {
    Proposal,
    /// Or the report from it.
    Outcome,
    Part,
    /// A bank's copy of a result, by its record's id.
    Copy(Digest),
    /// Of a book that replaces this one, or none. So each of a seat's few books has its own ration.
    Upload(Option<Digest>),
}

#[derive(Default)]
pub(super) struct Rations(Mutex<Spent>);

#[derive(Default)]
struct Spent {
    /// When each filer's requests so far will have been paid for. Only registered keys are here.
    paid_at: HashMap<PublicKey, Instant>,
    by_proposal: HashMap<Digest, HashMap<(PublicKey, Costly), Tab>>,
}

/// How often a filer has done one costly thing, and when it may again.
struct Tab {
    tally: Tally,
    next_at: Instant,
}

impl Rations {
    pub fn request(&self, key: PublicKey, now: Instant) -> Result<(), Problem> {
        let mut spent = self.spent();
        let paid_at = spent.paid_at.entry(key).or_insert(now);
        if *paid_at >= now + BURST * SPACING {
            return Err(Problem::new(Code::Unavailable, "one key may ask once a second"));
        }
        *paid_at = now.max(*paid_at) + SPACING;
        Ok(())
    }

    /// Begins something costly, unless the filer must pause. `begin` is told what it has had,
    /// and a refusal of its own costs the filer nothing.
    pub fn spend<T>(
        &self,
        proposal: Digest,
        key: PublicKey,
        what: Costly,
        now: Instant,
        begin: impl FnOnce(Tally) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let mut spent = self.spent();
        let tabs = spent.by_proposal.entry(proposal).or_default();
        let tab = tabs.entry((key, what)).or_insert(Tab { tally: Tally::default(), next_at: now });
        if now < tab.next_at {
            let message =
                "this filer has asked that too often tonight; wait, or use another member";
            return Err(Problem::new(Code::Unavailable, message));
        }
        let begun = begin(tab.tally.clone())?;
        tab.tally.begun += 1;
        if let Some(beyond) = tab.tally.begun.checked_sub(FREE) {
            tab.next_at = now + FIRST_PAUSE * 2u32.saturating_pow(beyond);
        }
        Ok(begun)
    }

    pub fn tidy(&self, is_live: impl Fn(&Digest) -> bool) {
        let now = Instant::now();
        let mut spent = self.spent();
        spent.paid_at.retain(|_, paid_at| *paid_at > now);
        spent.by_proposal.retain(|proposal, _| is_live(proposal));
    }

    fn spent(&self) -> MutexGuard<'_, Spent> {
        self.0.lock().expect("the rations' lock is not poisoned")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_filer_uses_up_only_its_own_rations() {
        let rations = Rations::default();
        let now = Instant::now();
        let night = Digest::default();
        let greedy = PublicKey([1; 32]);
        let other = PublicKey([2; 32]);
        assert_eq!((0..20).filter(|_| rations.request(greedy, now).is_ok()).count(), 8);
        assert!(
            rations.request(other, now).is_ok() && rations.request(greedy, now + SPACING).is_ok()
        );

        let upload = |key, after_s| {
            let now = now + Duration::from_secs(after_s);
            rations.spend(night, key, Costly::Upload(None), now, Ok).is_ok()
        };
        assert_eq!((0..20).filter(|_| upload(greedy, 0)).count(), 8);
        assert!(upload(other, 0));
        let later = Vec::from_iter((0..3600).filter(|after_s| upload(greedy, *after_s)));
        assert_eq!(later, [10, 30, 70, 150, 310, 630, 1270, 2550]);
    }
}
