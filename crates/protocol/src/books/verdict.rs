//! Whether one of the bank's books counts. Every answer to a client on that comes from [`OwnBooks::verdict`].
//!
//! No verdict depends on a book's figures, so a sender that may not read the bank's books learns nothing of them.

use super::{BookNight, OwnBooks, OwnSubmission, Submission};
use serde::Serialize;
use tidewater_base::{Digest, Revision};

/// Whether a book counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookVerdict {
    /// The result's certificate names it.
    Counted,
    /// The book does not count, and will not unless it is filed again.
    NotCounted(Exclusion),
    /// The verdict is not settled yet.
    Pending(Awaited),
    /// This party cannot tell, and waiting does not help.
    Unknown(Uncertainty),
}

/// Why a book does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Exclusion {
    /// The book's session closed before it had a receipt.
    Late,
    /// The bank left the terms that it was read with.
    Withdrawn,
    /// The book's roster ended, or its figures were lost, before it had a receipt.
    Interrupted,
    /// A higher revision counts.
    Corrected,
    /// The book's session ended before the seal.
    Cancelled,
    /// A quorum abandoned its session.
    Abandoned,
    /// The book was refused, and no book that may count is the same.
    Refused,
}

/// What a book's verdict waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Awaited {
    /// The book's receipt, or its session's opening before that.
    Receipt,
    /// The result. It has its receipt.
    Result,
    /// The end of its correction, which has no receipt yet.
    Correction,
    /// The ledger or the result, which this party is still fetching.
    CatchingUp,
    /// `recover`, which brings back what tells the book that counts from others.
    Recovery,
}

/// Why a party cannot tell whether a book counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Uncertainty {
    /// This disk has lost the submission.
    Lost,
    /// Another submission has taken its place, which may have the same figures.
    Overtaken,
    /// This party lacks the result, and may never get it.
    NoResult,
    /// A book counts, and this party lacks the terms to read this one.
    NoTerms,
    /// A book counts, and what would compare it with this one is gone.
    NotComparable,
    /// A book stands, and this sender may not have it compared.
    NotCompared,
}

/// Whether a result that this party lacks may still come. Only the driver knows for how long it has waited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lag {
    /// This party expects no such result.
    Level,
    /// This party is fetching what it lacks.
    CatchingUp,
    /// The bank has left, and no member answers it.
    Unanswered,
}

/// The book that a verdict is about.
#[derive(Clone, Copy, Debug)]
pub enum Asked {
    /// One that the engine has taken.
    Filed {
        /// The digest of its label. An earlier release's book may have none, and goes by its version.
        label: Option<Digest>,
        /// What its sender was told.
        version: u32,
    },
    /// One that has just been refused. The same book may have been filed before.
    Refused {
        /// The sender's number for the book.
        revision: Revision,
        /// The revision that barred it, if one did.
        barred_by: Option<Revision>,
        /// How far it came.
        compared: Compared,
    },
}

/// Whether a refused book was held against the one that stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compared {
    /// The book was not even read.
    Unread,
    /// The book's sender has neither the right nor the key for a comparison.
    Withheld,
    /// The book was compared, if this disk has what that takes.
    IfPossible,
}

impl OwnBooks {
    /// Whether a book counts.
    pub fn verdict(&self, asked: Asked, lag: Lag) -> BookVerdict {
        use BookVerdict::{NotCounted, Pending, Unknown};
        match (self.night, asked) {
            (BookNight::Abandoned, _) => NotCounted(Exclusion::Abandoned),
            (BookNight::Cancelled, _) => match self.find(asked).map(|own| own.state) {
                Some(Submission::Late) => NotCounted(Exclusion::Late),
                _ => NotCounted(Exclusion::Cancelled),
            },
            (BookNight::Unseen | BookNight::RanEarlier, _) if lag == Lag::CatchingUp => {
                Pending(Awaited::CatchingUp)
            }
            (BookNight::Unseen | BookNight::RanEarlier, Asked::Refused { revision, .. }) => {
                let was_filed = self.of_revision(revision).next().is_some();
                match lag == Lag::Unanswered || was_filed && self.night == BookNight::RanEarlier {
                    true => Unknown(Uncertainty::NoResult),
                    false => NotCounted(Exclusion::Refused),
                }
            }
            (BookNight::Unseen | BookNight::RanEarlier, _) => Unknown(Uncertainty::NoResult),
            (_, Asked::Filed { label, .. }) => match self.find(asked) {
                Some(own) => self.of_submission(&own),
                None => self.of_lost(label),
            },
            (_, Asked::Refused { revision, barred_by, compared }) => {
                self.of_refused(revision, barred_by, compared)
            }
        }
    }

    /// The submission that is asked about, if this disk has it or its receipt.
    pub fn find(&self, asked: Asked) -> Option<OwnSubmission> {
        let Asked::Filed { label, version } = asked else { return None };
        let is_meant = |own: &OwnSubmission| match label {
            Some(_) => own.label == label,
            None => own.version == version,
        };
        let listed = || self.submissions.iter().rfind(|own| is_meant(own)).cloned();
        self.counting().filter(is_meant).or_else(listed)
    }

    fn of_submission(&self, own: &OwnSubmission) -> BookVerdict {
        use BookVerdict::{Counted, NotCounted, Pending, Unknown};
        let counted = self.counted.as_ref();
        match own.state {
            Submission::Dealing => Pending(Awaited::Receipt),
            Submission::Accepted { .. } if self.night == BookNight::Running => {
                Pending(Awaited::Result)
            }
            _ if self.counting().as_ref() == Some(own) => Counted,
            _ if self.counted_as(own.revision).is_some() => Unknown(Uncertainty::Overtaken),
            _ if counted.is_some_and(|counted| counted.revision > Some(own.revision)) => {
                NotCounted(Exclusion::Corrected)
            }
            Submission::Late => NotCounted(Exclusion::Late),
            Submission::Withdrawn if own.later.is_none() => NotCounted(Exclusion::Withdrawn),
            Submission::Interrupted if own.later.is_none() => NotCounted(Exclusion::Interrupted),
            _ => Unknown(Uncertainty::Overtaken),
        }
    }

    /// The receipt of the book that counts names its label, and so shows whether it is this one.
    fn of_lost(&self, label: Option<Digest>) -> BookVerdict {
        let may_be_it = self.counted.as_ref().is_some_and(|counted| {
            counted.receipt.is_none() && (counted.label.is_none() || counted.label == label)
        });
        match may_be_it && self.may_regain_receipt {
            true => BookVerdict::Pending(Awaited::Receipt),
            false => BookVerdict::Unknown(Uncertainty::Lost),
        }
    }

    fn of_refused(
        &self,
        revision: Revision,
        barred_by: Option<Revision>,
        compared: Compared,
    ) -> BookVerdict {
        use BookVerdict::{NotCounted, Pending, Unknown};
        let counted = self.counted_as(revision);
        if barred_by > Some(revision) {
            let is_beaten = self.counted.as_ref().is_some_and(|own| own.revision > Some(revision));
            // Until the ledger has the correction, a backup would deal its draft.
            let may_be_dealt =
                |own: &OwnSubmission| self.is_unlogged || own.state == Submission::Dealing;
            let is_on_its_way =
                self.in_flight == Some(revision) || self.of_revision(revision).any(may_be_dealt);
            return match counted.is_some() || is_on_its_way && !is_beaten {
                true => Pending(Awaited::Correction),
                false => NotCounted(Exclusion::Corrected),
            };
        }
        match (counted.map(|counted| counted.is_comparable), compared) {
            (Some(_), Compared::Unread) => Unknown(Uncertainty::NoTerms),
            (Some(false), _) if self.may_recover => Pending(Awaited::Recovery),
            (Some(false), _) => Unknown(Uncertainty::NotComparable),
            (_, Compared::Withheld) if barred_by == Some(revision) && self.stands(revision) => {
                Unknown(Uncertainty::NotCompared)
            }
            _ => NotCounted(Exclusion::Refused),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Awaited::*, BookVerdict::*, Exclusion::*, Uncertainty::*, *};
    use crate::CountedBook;

    const FIRST: Revision = Revision::FIRST;
    const SECOND: Revision = Revision::SECOND;

    fn label(version: u32) -> Option<Digest> {
        Some(Digest::of("test", &version))
    }

    fn filed(version: u32) -> Asked {
        Asked::Filed { label: label(version), version }
    }

    fn refused(barred_by: Option<Revision>, compared: Compared) -> Asked {
        Asked::Refused { revision: FIRST, barred_by, compared }
    }

    /// A disk with one submission of revision 1, as version 1.
    fn disk(night: BookNight, state: Submission) -> OwnBooks {
        let own =
            OwnSubmission { version: 1, revision: FIRST, label: label(1), later: None, state };
        OwnBooks { submissions: vec![own], night, ..OwnBooks::default() }
    }

    /// The same books, of which one counts that only this disk's `version` can be compared with.
    fn counting(books: OwnBooks, version: Option<u32>, revision: Option<Revision>) -> OwnBooks {
        let (roster, input) = Default::default();
        let (label, is_comparable) = (version.and_then(label), version.is_some());
        let counted =
            CountedBook { roster, input, version, revision, label, is_comparable, receipt: None };
        OwnBooks { counted: Some(counted), ..books }
    }

    fn verdict(books: &OwnBooks, asked: Asked) -> BookVerdict {
        books.verdict(asked, Lag::Level)
    }

    #[test]
    fn only_the_book_that_the_certificate_names_has_counted() {
        let books =
            counting(disk(BookNight::Certified, Submission::Certified), Some(1), Some(FIRST));
        assert_eq!(verdict(&books, filed(1)), Counted);
        // A lost disk gave its version to another book.
        assert_eq!(verdict(&books, Asked::Filed { label: label(2), version: 1 }), Unknown(Lost));
        let abandoned = OwnBooks { night: BookNight::Abandoned, ..books };
        assert_eq!(verdict(&abandoned, filed(1)), NotCounted(Abandoned));
    }

    #[test]
    fn a_backups_state_denies_no_book_while_one_of_its_revision_counts() {
        for (state, exclusion) in [
            (Submission::Late, Late),
            (Submission::Withdrawn, Withdrawn),
            (Submission::Interrupted, Interrupted),
        ] {
            let books = disk(BookNight::Certified, state);
            assert_eq!(verdict(&books, filed(1)), NotCounted(exclusion));
            let with = |revision| verdict(&counting(books.clone(), None, revision), filed(1));
            assert_eq!([None, Some(FIRST)].map(with), [Unknown(Overtaken); 2]);
            assert_eq!(with(Some(SECOND)), NotCounted(Corrected));
        }
    }

    #[test]
    fn a_party_without_the_ledger_or_the_result_denies_no_book_that_it_took() {
        for night in [BookNight::Unseen, BookNight::RanEarlier] {
            let books = disk(night, Submission::Interrupted);
            for asked in [filed(1), refused(None, Compared::Unread)] {
                assert_eq!(books.verdict(asked, Lag::CatchingUp), Pending(CatchingUp));
                assert_eq!(books.verdict(asked, Lag::Unanswered), Unknown(NoResult));
            }
            assert_eq!(verdict(&books, filed(1)), Unknown(NoResult));
        }
        let never_filed = refused(None, Compared::Unread);
        assert_eq!(verdict(&OwnBooks::default(), never_filed), NotCounted(Refused));
    }

    #[test]
    fn a_lost_book_waits_only_for_a_receipt_that_may_be_its_own() {
        let empty = OwnBooks {
            night: BookNight::Certified,
            may_regain_receipt: true,
            ..OwnBooks::default()
        };
        assert_eq!(verdict(&empty, filed(1)), Unknown(Lost));
        let books = counting(empty, None, None);
        assert_eq!(verdict(&books, filed(1)), Pending(Receipt));
        assert_eq!(
            verdict(&OwnBooks { may_regain_receipt: false, ..books }, filed(1)),
            Unknown(Lost)
        );
    }

    #[test]
    fn a_refusal_is_final_only_if_the_book_was_compared_or_none_may_be_the_same() {
        let running = disk(BookNight::Running, Submission::Dealing);
        let taken = |compared| refused(Some(FIRST), compared);
        assert_eq!(verdict(&running, taken(Compared::IfPossible)), NotCounted(Refused));
        assert_eq!(verdict(&running, taken(Compared::Withheld)), Unknown(NotCompared));
        let outranked = refused(Some(SECOND), Compared::IfPossible);
        assert_eq!(verdict(&running, outranked), Pending(Correction));
        assert_eq!(
            verdict(&counting(running.clone(), None, Some(SECOND)), outranked),
            NotCounted(Corrected)
        );

        let lost = counting(running, None, Some(FIRST));
        assert_eq!(verdict(&lost, taken(Compared::Unread)), Unknown(NoTerms));
        assert_eq!(verdict(&lost, taken(Compared::IfPossible)), Unknown(NotComparable));
        let recoverable = OwnBooks { may_recover: true, ..lost };
        assert_eq!(verdict(&recoverable, taken(Compared::IfPossible)), Pending(Recovery));
    }
}
