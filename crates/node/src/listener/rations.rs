//! What one filer may ask of this listener.

use crate::api::{Code, Problem};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};

/// A filer's requests may come this often, after a burst.
const SPACING: Duration = Duration::from_secs(1);
const BURST: u32 = 8;
/// How often in a session it may do each costly thing.
const IN_A_SESSION: u8 = 8;

/// Something that costs this member far more than it costs the filer to ask.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Costly {
    Proposal,
    Upload,
    /// Gathering a receipt for a session that is over.
    LateReceipt,
}

#[derive(Default)]
pub(super) struct Rations(Mutex<Spent>);

#[derive(Default)]
struct Spent {
    /// When each filer's requests so far will have been paid for. Only registered keys are here.
    paid_at: HashMap<PublicKey, Instant>,
    /// A filer is uploading while anyone else holds its token.
    uploading: HashMap<PublicKey, Arc<()>>,
    by_proposal: HashMap<Digest, HashMap<(PublicKey, Costly), u8>>,
}

impl Rations {
    pub fn request(&self, key: PublicKey, now: Instant) -> Result<(), Problem> {
        let mut spent = self.spent();
        let paid_at = spent.paid_at.entry(key).or_insert(now);
        if *paid_at >= now + BURST * SPACING {
            return Err(Problem::new(Code::Unavailable, "a filer may ask once a second"));
        }
        *paid_at = now.max(*paid_at) + SPACING;
        Ok(())
    }

    pub fn spend(&self, proposal: Digest, key: PublicKey, what: Costly) -> Result<(), Problem> {
        let mut spent = self.spent();
        let count = spent.by_proposal.entry(proposal).or_default().entry((key, what)).or_default();
        if *count == IN_A_SESSION {
            let message = "this filer has asked that too often tonight; use another member";
            return Err(Problem::new(Code::Forbidden, message));
        }
        *count += 1;
        Ok(())
    }

    /// The filer's one turn to upload, which lasts until the token is dropped.
    pub fn turn_to_upload(&self, key: PublicKey) -> Result<Arc<()>, Problem> {
        let token = self.spent().uploading.entry(key).or_default().clone();
        let busy = || Problem::new(Code::Unavailable, "this filer is uploading already");
        Some(token).filter(|token| Arc::strong_count(token) == 2).ok_or_else(busy)
    }

    pub fn tidy(&self, is_live: impl Fn(&Digest) -> bool) {
        let (mut spent, now) = (self.spent(), Instant::now());
        spent.paid_at.retain(|_, paid_at| *paid_at > now);
        spent.uploading.retain(|_, token| Arc::strong_count(token) > 1);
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
        let (rations, now, night) = (Rations::default(), Instant::now(), Digest::default());
        let (greedy, other) = (PublicKey([1; 32]), PublicKey([2; 32]));
        assert_eq!((0..20).filter(|_| rations.request(greedy, now).is_ok()).count(), 8);
        assert!(
            rations.request(other, now).is_ok() && rations.request(greedy, now + SPACING).is_ok()
        );

        let uploads = (0..20).filter(|_| rations.spend(night, greedy, Costly::Upload).is_ok());
        assert_eq!(uploads.count(), 8);
        assert!(rations.spend(night, other, Costly::Upload).is_ok());

        let turn = rations.turn_to_upload(greedy);
        assert!(rations.turn_to_upload(greedy).is_err() && rations.turn_to_upload(other).is_ok());
        drop(turn);
        assert!(rations.turn_to_upload(greedy).is_ok());
    }
}
