//! Whether a request is a new book, or repeats one, or comes after a later one.

use super::{
    Filings, Offer, SavedSubmission, SubmissionState,
    trail::{Hasher, key_digest, short},
};
use crate::{Arrival, MAX_KEYS, Refusal, avss::Mark, context::cx::Cx};
use tidewater_base::Digest;

/// The longest key that a client may give a submission.
const MAX_KEY: usize = 256;

impl SavedSubmission {
    fn is_book_of(&self, offer: &Offer) -> bool {
        self.proposal == offer.origin.proposal && self.has(&offer.figures)
    }
}

fn other_figures() -> Refusal {
    Refusal::Conflict("this key was used for other figures; give a correction a new key".into())
}

fn overtaken() -> Refusal {
    Refusal::Conflict(
        "a later submission has replaced this one, or one that came while the node was paused, so \
         nothing was filed; to make this book count after all, submit it with a new key"
            .into(),
    )
}

fn unknown_order() -> Refusal {
    Refusal::Conflict(
        "this node may have lost some of the bank's keys for this session with its disk, so it \
         cannot tell a correction from the retry of a draft, and nothing was filed; if this is the \
         final book, submit it without a key"
            .into(),
    )
}

impl Filings {
    /// Takes a book that was read with the terms in force, and returns its version.
    pub fn submit(&mut self, cx: &mut Cx, mut offer: Offer) -> Result<u32, Refusal> {
        if offer.key.as_ref().is_some_and(|key| key.len() > MAX_KEY) {
            return Err(Refusal::Invalid(format!(
                "a submission's key may have at most {MAX_KEY} bytes"
            )));
        }
        let repeated = self.standing(cx).filter(|entry| entry.is_book_of(&offer));
        let filed = repeated.map(|entry| (entry.number, entry.id()));
        match self.marked(&offer) {
            Some(Mark { filed: Some((_, id)), .. }) => return self.retry(cx, id, offer),
            Some(_) => return Ok(filed.ok_or_else(overtaken)?.0),
            None => {}
        }
        let (arrival, overtakes) = (offer.origin.arrival, std::mem::take(&mut offer.overtakes));
        let follows_loss = offer.origin.follows_loss;
        let earliest = Arrival { at: arrival.at.saturating_sub(offer.origin.leeway), ..arrival };
        let version = match filed {
            None if self.saved.trail.may_have_lost(offer.key.as_deref(), arrival) => {
                return Err(unknown_order());
            }
            None if !self.saved.trail.has_overtaken(earliest) => self.file(cx, offer)?,
            // The key is kept, or its retry could undo a correction.
            _ => {
                self.keep_key(cx, filed, offer.key.as_deref())?;
                filed.ok_or_else(overtaken)?.0
            }
        };
        // So the log has them too, and a lost disk does not make them new.
        let trail = &mut self.saved.trail;
        for key in overtakes {
            if trail.find(key).is_none() && trail.key_count() < MAX_KEYS {
                trail.mark(cx, None, Some(key));
            }
        }
        // A lost key is newer than all that the log had, and so could be taken until now.
        if follows_loss {
            trail.note_loss(cx);
        }
        trail.note_arrival(arrival);
        self.save(cx.disk);
        Ok(version)
    }

    /// A known key files anew only if it is the bank's last word, and that cannot count as it is: it
    /// was withdrawn, interrupted or lost. It keeps its place in time, so it overtakes no request.
    fn retry(&mut self, cx: &mut Cx, id: u64, offer: Offer) -> Result<u32, Refusal> {
        if let Some(last) = self.saved.trail.last().filter(|last| last.id == id)
            && self.standing(cx).is_none()
        {
            let has_terms = last.terms == short(offer.origin.order());
            let hash = Hasher::new(cx, &self.name).figures(id, &offer.figures);
            if has_terms && last.figures.is_some_and(|figures| figures != hash) {
                return Err(other_figures());
            }
            if offer.origin.is_bare && !has_terms {
                return Err(Refusal::other_order());
            }
            return self.file(cx, offer);
        }
        match self.entry(id).filter(|entry| entry.proposal == offer.origin.proposal) {
            Some(entry) if entry.has(&offer.figures) => Ok(entry.number),
            Some(_) => Err(other_figures()),
            None => Err(overtaken()),
        }
    }

    /// The version that a book repeats, in a session that takes no more. `counted` is its input.
    pub fn repeat_when_closed(
        &self,
        offer: &Offer,
        counted: Option<Digest>,
        closure: Refusal,
    ) -> Result<u32, Refusal> {
        use SubmissionState::{Accepted, Interrupted, Withdrawn};
        let counts = |entry: &&SavedSubmission| counted.is_some() && entry.digest() == counted;
        // A lost disk may have dealt the last word, and so made it the input that counts.
        let has_fate = |entry: &&SavedSubmission| match entry.state {
            Withdrawn | Interrupted => false,
            Accepted(_) | SubmissionState::Late => true,
            _ => !(self.is_superseded(counted) && self.saved.trail.is_last(entry.id())),
        };
        // A key that was overtaken before it filed anything can only repeat the book that counts.
        let entry = match self.marked(offer).filter(|mark| mark.filed.is_some()) {
            _ if matches!(closure, Refusal::Ended(..)) => None,
            Some(mark) => {
                let entry = mark.filed.and_then(|(_, id)| self.entry(id));
                let entry = entry.filter(|entry| entry.proposal == offer.origin.proposal);
                if entry.is_some_and(|entry| !entry.has(&offer.figures)) {
                    return Err(other_figures());
                }
                entry.filter(|entry| counts(entry) || has_fate(entry))
            }
            // After a late correction, the book that counts is an earlier one.
            None => (self.newest())
                .or_else(|| self.saved.entries.iter().find(counts))
                .filter(|entry| !self.is_superseded(counted) && entry.is_book_of(offer)),
        };
        entry.map(|entry| entry.number).ok_or(closure)
    }

    fn marked(&self, offer: &Offer) -> Option<Mark<()>> {
        let trail = &self.saved.trail;
        trail
            .find(key_digest(offer.key.as_ref()?))
            .or_else(|| trail.find(offer.origin.keyed_bytes?))
    }

    fn entry(&self, id: u64) -> Option<&SavedSubmission> {
        self.saved.entries.iter().find(|entry| entry.id() == id)
    }

    /// The bank's last word, if it is on this disk, and counts or is on its way to that.
    fn standing(&self, cx: &Cx) -> Option<&SavedSubmission> {
        let entry = self.newest().filter(|entry| self.saved.trail.is_last(entry.id()))?;
        let session = cx.ledger.session_named(&self.name);
        let inputs = session.map_or([None; 2], |session| session.inputs_of(cx.me));
        let inputs = inputs.map(|input| Some(input?.digest));
        let stands = match entry.state {
            SubmissionState::Dealing => {
                self.fresh || !inputs.into_iter().any(|input| self.is_superseded(input))
            }
            _ => inputs == [entry.digest(), None],
        };
        stands.then_some(entry)
    }

    fn keep_key(
        &mut self,
        cx: &mut Cx,
        filed: Option<(u32, u64)>,
        key: Option<&str>,
    ) -> Result<(), Refusal> {
        if key.is_some() {
            if self.saved.trail.key_count() >= MAX_KEYS {
                return Err(Refusal::Invalid(format!(
                    "a session takes at most {MAX_KEYS} keys from one bank; give repeats one key"
                )));
            }
            self.saved.trail.mark(cx, filed, key.map(key_digest));
            self.save(cx.disk);
        } else if filed.is_some() {
            self.saved.trail.restamp(cx);
        }
        Ok(())
    }
}

impl Refusal {
    /// The refusal of bare figures whose key was first used under other terms or members.
    pub fn other_order() -> Self {
        Self::Conflict(
            "this key's figures were in the order of other terms; put them in the order of the \
             present ones, and give them a new key"
                .into(),
        )
    }
}
