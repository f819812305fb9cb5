//! One party's votes on the [next coin](super::coin).

use super::{Change, CoinVote, Key};
use crate::{
    Ledger,
    context::{cx::Cx, waits::Wait},
    limits::MAX_COINS,
};
use std::time::Duration;
use tidewater_log::coin::{Dealt, Outline};

#[derive(Default)]
pub(super) struct Keys {
    present: Option<(Outline, Dealt)>,
    rehearsed: Option<(Outline, Dealt)>,
    /// The newest first. Members show only their own, so there are few.
    shown: Vec<Outline>,
    /// Since when the ledger would take its dealings.
    since: Option<Duration>,
}

impl Keys {
    pub fn add(&mut self, key: Key) {
        match key {
            Key::Present(dealt) => self.present = Some((dealt.outline(), dealt)),
            Key::Rehearsed(dealt) => self.rehearsed = Some((dealt.outline(), dealt)),
            Key::Shown(outline) if self.shown.contains(&outline) => {}
            Key::Shown(outline) => {
                self.shown.insert(0, outline);
                self.shown.truncate(MAX_COINS);
            }
        }
    }

    fn own(&self, change: Change) -> Option<&(Outline, Dealt)> {
        match change.upgrade {
            Some(_) => self.present.as_ref(),
            None => self.rehearsed.as_ref().filter(|(it, _)| it.roster == change.successor),
        }
    }

    fn all(&self, change: Change) -> impl Iterator<Item = &Outline> {
        let own = self.own(change).map(|(it, _)| it);
        let shown = self.shown.iter().filter(move |it| it.roster == change.successor);
        own.into_iter().chain(shown.filter(move |it| Some(*it) != own)).take(MAX_COINS)
    }

    /// Whether the ledger has yet to take a key, although this party knows of one.
    pub fn are_awaited(&self, ledger: &Ledger, change: Change) -> bool {
        ledger.next_coin.of(change.successor).is_none() && self.all(change).next().is_some()
    }

    pub fn advance(&mut self, cx: &mut Cx, change: Change) -> Option<()> {
        let (coin, since) = (&cx.ledger.next_coin, self.since.take());
        crate::require(coin.is_open(change.successor))?;
        let vote = |vote| crate::Vote::Coin(change.successor, vote);
        let vouchers = |outline| coin.vouched.get(outline).copied().unwrap_or_default();
        if self.all(change).any(|it| !vouchers(it).contains(cx.me)) {
            cx.vote(vote(CoinVote::Vouch(self.all(change).cloned().collect())));
        }
        let (outline, dealt) = self.own(change)?;
        let vouchers = Some(vouchers(outline)).filter(|it| it.len() > cx.committee.t())?;
        let (place, since) =
            (vouchers.iter().position(|it| it == cx.me)?, since.unwrap_or(cx.now()));
        for (at, (digest, bytes)) in outline.dealings.iter().zip(&dealt.dealings).enumerate() {
            // Members take turns in pairs, or the log would carry each dealing n times.
            let due = since + cx.wait(Wait::Source) * ((place + at) % vouchers.len() / 2) as u32;
            if due > cx.now() {
                cx.wake_at(due);
            } else if !coin.dealings.contains_key(digest) {
                cx.vote(vote(CoinVote::Dealing(bytes.clone())));
            }
        }
        self.since = Some(since);
        Some(())
    }
}
