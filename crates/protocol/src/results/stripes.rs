//! A large outcome from several holders at once, a stripe from each.
//!
//! One link carries a small part of what a party can take in, and least of all to a party that fell
//! behind, as its peers have slowed down for it. Only the whole outcome has a digest, so a wrong stripe
//! convicts nobody. Stripes are therefore tried once, beside the search for the whole.

use crate::{
    MAX_DOCUMENT, Verdict,
    context::{
        cx::{Cx, one},
        ranking::Ties,
    },
    require,
    results::archive::Place,
    session::Request,
};
use bytes::Bytes;
use tidewater_base::{Digest, Party, PartySet};

/// The most stripes. A link starts at a tenth of a node's rate among 100, so more gain little.
const MOST: usize = 16;

#[derive(Default)]
pub(super) struct Stripes {
    /// The holder of each stripe, and what it has sent.
    sources: Vec<(Party, Option<Bytes>)>,
    has_begun: bool,
}

/// One of `count` even stripes of an outcome.
pub(super) fn cut(outcome: &Bytes, index: u8, count: u8) -> Option<Bytes> {
    require(index < count)?;
    let start = |index: u8| outcome.len() * usize::from(index) / usize::from(count);
    Some(outcome.slice(start(index)..start(index + 1)))
}

impl Stripes {
    /// Chooses the sources for an outcome of so many entries, unless that has been done.
    pub fn begin(&mut self, cx: &mut Cx, holders: PartySet, entries: usize) {
        if self.has_begun {
            return;
        }
        self.has_begun = true;
        let fit = (holders & cx.others()) - cx.gone() - cx.suspects();
        let count = (entries / cx.limits.tuning.stripe_entries).min(MOST).min(fit.len());
        if count > 1 {
            let ranked = cx.ranked(fit, |_| (), Ties::After(cx.me));
            self.sources = ranked.into_iter().take(count).map(|peer| (peer, None)).collect();
            cx.again();
        }
    }

    /// The outcome, if every stripe has come and was right.
    pub fn gather(&mut self, cx: &mut Cx, place: Place, digest: Digest) -> Option<Bytes> {
        let (count, longest) =
            (self.sources.len(), MAX_DOCUMENT.min(cx.io.headroom.longest_document()));
        for (index, (peer, stripe)) in self.sources.iter_mut().enumerate() {
            if stripe.is_none() {
                let request = Request::Stripe { place, index: index as u8, count: count as u8 };
                let mut answers = cx.gather(request, one(*peer), longest.div_ceil(count));
                *stripe = answers.pop().map(|(_, bytes)| bytes);
            }
        }
        require(count > 0 && self.sources.iter().all(|(_, stripe)| stripe.is_some()))?;
        let stripes: Vec<_> = self.sources.drain(..).filter_map(|(_, stripe)| stripe).collect();
        let outcome = Bytes::from(stripes.concat());
        (Digest::of_bytes(Verdict::OUTCOME_DOMAIN, &outcome) == digest).then_some(outcome)
    }
}
