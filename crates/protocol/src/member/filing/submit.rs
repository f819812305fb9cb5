//! Whether a request is a new book, or repeats the one that stands, or is refused as taken.
//!
//! "The same figures, or a refusal" would let whoever may file find a book by guesses. So figures are
//! compared only for a sender that may read the book, or that has the key that it came with.

use super::{Commitment, Draft, Entry, FIGURES, Figures, Filings, SPARES, State, counted::Counted};
use crate::{
    Label, Ledger, MAX_SUBMISSIONS, OWNERS_SUBMISSIONS, Offer, Refusal, Sender, Taken,
    context::cx::Cx,
    decisions::{Command, Subject, Value},
    results::{Results, archive::OPENINGS, pad_seed},
};
use tidewater_base::{Digest, Disk, Identity, Precedence, Revision, Secrets};

/// What the bank's records say of its books.
pub(crate) trait OwnRecords {
    /// Refuses a new book whose records `recover` could not bring back.
    fn admit_book(&self) -> Result<(), Refusal>;
}

#[cfg(test)]
impl OwnRecords for () {
    fn admit_book(&self) -> Result<(), Refusal> {
        Ok(())
    }
}

impl Commitment {
    /// The same book with the same key has the same label on any disk. A thief of the node's secret
    /// still cannot test guesses against it, as the key is random and is stored nowhere.
    fn new(secrets: &Secrets, offer: &Offer, key: [u8; 16]) -> Self {
        let Offer { roster, proposal, revision, .. } = *offer;
        let salt = Digest(secrets.derive("tidewater 1 label's salt", &(proposal, revision, key)));
        let pads = Label::of_pads(Digest(pad_seed(secrets, roster, proposal)));
        let label = Label { book: Label::of_book(salt, &offer.figures), pads };
        Self { label, salt, key: key_digest(offer) }
    }

    /// Whether the sender may know that its figures are this book's, and they are.
    fn is_repeated_by(&self, offer: &Offer) -> bool {
        let has_key = self.key.is_some() && self.key == key_digest(offer);
        (has_key || offer.sender >= Sender::Reader)
            && self.label.book == Label::of_book(self.salt, &offer.figures)
    }
}

fn key_digest(offer: &Offer) -> Option<Digest> {
    offer.key.map(|key| Digest::of("tidewater 1 submission's key", &key))
}

impl Counted {
    /// Whether an offer is this book, if it has the same figures.
    fn fits(&self, offer: &Offer) -> bool {
        self.revision.is_some_and(|it| [offer.revision, Revision::IMPORTED].contains(&it))
            && (self.roster, self.proposal) == (offer.roster, offer.proposal)
    }
}

impl Filings {
    /// The version that a book repeats, in a session that takes no more for this reason.
    pub fn repeat_when_closed(
        &mut self,
        cx: &mut Cx,
        results: &Results,
        offer: &Offer,
        closure: Refusal,
    ) -> Result<u32, Refusal> {
        self.mend(cx.disk);
        let Some(counted) = self.counted(cx.identity, cx.ledger, results, cx.disk) else {
            let is_here =
                cx.ledger.session_named(&self.name).is_some() || results.has_result(&self.name);
            let may_come = matches!(closure, Refusal::Closed(_)) && !results.is_current(cx.ledger);
            return Err(if may_come && !is_here { Refusal::CatchingUp } else { closure });
        };
        if let Some(version) = self.repeat_of_counted(cx, results, offer, &counted) {
            return Ok(version);
        }
        Err(match counted.revision {
            Some(standing) if offer.revision <= standing => {
                self.taken(standing, Some(counted), false)
            }
            Some(_) => closure,
            // Its receipt is on its way back.
            None if !cx.io.has_records => Refusal::CatchingUp,
            None => closure,
        })
    }

    /// The version that a book repeats in a session that is not sealed, or nothing if it is a new one.
    pub fn repeat_when_open(
        &mut self,
        cx: &mut Cx,
        results: &Results,
        offer: &Offer,
    ) -> Result<Option<u32>, Refusal> {
        self.mend(cx.disk);
        let counted = self.counted(cx.identity, cx.ledger, results, cx.disk);
        let accepted = counted.as_ref().and_then(|counted| counted.revision);
        let dealing =
            self.dealing().filter(|own| self.draft.is_some() && Some(own.revision) > accepted);
        let dealing = dealing.map(|own| (own.number, own.revision, own.book));
        let pending =
            cx.ledger.session_named(&self.name).and_then(|it| it.pending_of(cx.me)?.revision());
        let standing = accepted.max(dealing.map(|(_, revision, _)| revision));
        let repeated = match (dealing, &counted) {
            _ if Some(offer.revision) != standing || pending > standing => None,
            (Some((number, _, book)), _) => {
                book.filter(|it| it.is_repeated_by(offer)).map(|_| number)
            }
            (None, Some(counted)) => self.repeat_of_counted(cx, results, offer, counted),
            (None, None) => None,
        };
        // A revision that came to nothing may be filed again, but it still bars the ones before it.
        let filed = self.saved.entries.last().map(|own| own.revision).max(self.decided(cx));
        let highest = standing.max(pending).max(filed);
        match (offer.revision.against(standing, repeated.is_some()), highest) {
            (Precedence::Repeat, _) => Ok(repeated),
            (Precedence::New, _) if Some(offer.revision) >= highest => Ok(None),
            (_, highest) => Err(self.taken(highest.expect("a revision bars it"), counted, true)),
        }
    }

    /// Whether the book that counts has these figures, and the sender may know that.
    pub fn counted_with(
        &self,
        identity: &Identity,
        ledger: &Ledger,
        results: &Results,
        offer: &Offer,
        disk: &mut dyn Disk,
    ) -> bool {
        self.counted(identity, ledger, results, disk).is_some_and(|counted| {
            (counted.roster, counted.proposal) == (offer.roster, offer.proposal)
                && self.commitment_to(disk, &counted).is_some_and(|it| it.is_repeated_by(offer))
        })
    }

    fn taken(&self, revision: Revision, counted: Option<Counted>, is_open: bool) -> Refusal {
        let receipt = counted.filter(|it| it.revision == Some(revision)).and_then(|it| it.receipt);
        Refusal::Taken(Box::new(Taken { session: self.name.clone(), revision, receipt, is_open }))
    }

    /// What opens the label of the book that counts, unless a lost disk took it.
    pub(super) fn commitment_to(
        &self,
        disk: &mut dyn Disk,
        counted: &Counted,
    ) -> Option<Commitment> {
        counted.entry.and_then(|at| self.saved.entries[at].book).or_else(|| {
            let opening = OPENINGS.salvage(disk, &counted.input)?;
            Some(Commitment { label: opening.posting.label, salt: opening.salt, key: None })
        })
    }

    /// The version of the book that counts, if this is that book. A disk that has lost it takes it in.
    fn repeat_of_counted(
        &mut self,
        cx: &mut Cx,
        results: &Results,
        offer: &Offer,
        counted: &Counted,
    ) -> Option<u32> {
        let revision = counted.revision.filter(|_| counted.fits(offer))?;
        let own = counted.entry.map(|at| &self.saved.entries[at]);
        let saved = self.commitment_to(cx.disk, counted);
        let book = saved.filter(|book| book.is_repeated_by(offer)).or_else(|| {
            let secrets = results.epoch(counted.roster)?.secrets.as_ref()?;
            let book = Commitment::new(secrets, offer, offer.key?);
            (Some(book.label.digest()) == counted.label).then_some(book)
        })?;
        if let Some(own) = own {
            return Some(own.number);
        }
        let claim = counted.receipt.as_ref().map(|receipt| receipt.statement.version);
        let version = counted.posted.map(|posted| posted.version).or(claim);
        let entries = &mut self.saved.entries;
        let is_free = |version: &u32| entries.iter().all(|own| own.number != *version);
        let after_all = entries.iter().map(|own| own.number).max().unwrap_or(0) + 1;
        let number = version.filter(is_free).unwrap_or(after_all);
        let (input, state) = (Some(counted.input), State::Accepted);
        let entry = Entry { number, revision, book: Some(book), input, state };
        entries.insert(entries.partition_point(|own| own.revision < revision), entry);
        self.save(cx.disk);
        if let Some(posted) = counted.posted {
            book.keep_opening(cx, counted.proposal, posted);
        }
        Some(number)
    }

    /// Saves a new book for the dealer, and returns its version.
    pub fn file(&mut self, cx: &mut Cx, offer: Offer) -> Result<u32, Refusal> {
        let session = cx.ledger.session_named(&self.name);
        let posted = session.into_iter().flat_map(|it| it.inputs_of(cx.me)).flatten();
        let known =
            self.saved.entries.iter().map(|own| own.number).chain(posted.map(|it| it.version()));
        let version =
            known.chain(self.draft.map(|own| own.version)).max().unwrap_or(0).saturating_add(1);
        // The ledger counts the dealings that a lost disk has made too.
        let dealt = session.and_then(|it| it.filings.get(&cx.me)).map_or(0, |own| own.headers);
        let kept = if offer.sender == Sender::Owner { 0 } else { OWNERS_SUBMISSIONS };
        if version.max(dealt + 1) > MAX_SUBMISSIONS - kept {
            return Err(Refusal::Invalid(format!(
                "a session takes at most {MAX_SUBMISSIONS} submissions from one bank, and the last \
                 {OWNERS_SUBMISSIONS} only from the node's owner"
            )));
        }
        let Offer { proposal, revision, .. } = offer;
        let key = offer.key.unwrap_or_else(|| {
            let fresh = cx.fresh("tidewater 1 label's key", &(proposal, version)).expose();
            *fresh.first_chunk().expect("a seed is longer than a key")
        });
        let book = Commitment::new(&cx.identity.secrets, &offer, key);
        cx.decide(Command::Start(Subject::Book(self.name.clone()), revision, Value::Nothing))?;
        let takes_a_place = self.awaits_receipt();
        self.conclude(cx.disk, State::Replaced);
        let state = State::Dealing;
        self.saved.entries.push(Entry {
            number: version,
            revision,
            book: Some(book),
            input: None,
            state,
        });
        self.save(cx.disk);
        let label = book.label.digest();
        let draft = Draft { number: version, proposal, revision, label, version, dealt: None };
        let seed = cx.fresh("tidewater 1 submission", &(proposal, version, &offer.figures));
        let figures = Figures { seed, values: offer.figures };
        self.set_draft(cx.disk, draft);
        FIGURES.put(cx.disk, &self.key(), &figures);
        if takes_a_place {
            SPARES.put(cx.disk, &self.key(), &(cx.identity.roster.id(), draft, figures));
        }
        Ok(version)
    }
}
