//! Which terms an order approves for a session that has not opened.
//!
//! A session opens on a quorum of like approvals, so with t members down all the others must agree.
//! They see the same approvals in the log, and from halfway to the cut-off they all move by the same
//! rule. Last night's tables are where they meet, since every order accepts those.

use tidewater_base::{Committee, Digest, PartySet};

/// What some terms are to an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OfferKind {
    /// Last night's tables.
    Fallback,
    /// Tables that this bank has vouched for itself.
    Own,
    /// Last night's, with changes that one member's word is enough for.
    Minor,
    /// Other tables for the same program.
    Major,
    /// Another program or cut-off, or terms that have not been read.
    Foreign,
}

impl OfferKind {
    /// Whether an order takes such terms once t+1 members, and so an honest one, have approved them.
    pub fn is_taken_if_backed(self, follows: bool) -> bool {
        match self {
            Self::Fallback | Self::Own => true,
            Self::Minor | Self::Major => follows,
            Self::Foreign => false,
        }
    }
}

/// Terms that some members have approved.
#[derive(Clone, Copy, Debug)]
pub(super) struct OfferedTerms {
    pub digest: Digest,
    pub by: PartySet,
    /// Whether the session opens on them as things stand, once the log has this bank's approval.
    pub has_quorum: bool,
    pub kind: OfferKind,
}

/// How much of the time from a session's approval to its cut-off has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ApprovalStage {
    Early,
    Halfway,
    LastQuarter,
}

/// Where an order gets its tables.
#[derive(Clone, Copy)]
pub(super) enum OrderRole {
    /// From its own job, whose terms have this digest.
    Proposer(Digest),
    /// From another member, whose offer this is.
    Follower(Option<OfferedTerms>),
}

pub(super) struct Situation<'a> {
    pub committee: Committee,
    pub role: OrderRole,
    pub stage: ApprovalStage,
    pub offers: &'a [OfferedTerms],
    /// The offer that has this bank's approval.
    pub approved: Option<OfferedTerms>,
    /// The terms with last night's tables, unless a later night's may still be on their way.
    pub fallback: Option<Digest>,
    /// Whether the others may have a last night that this bank has not seen, so that its fallback
    /// is only its own file.
    pub is_newcomer: bool,
}

impl Situation<'_> {
    /// The terms that should have this bank's approval, if any.
    pub fn choose(&self) -> Option<Digest> {
        match self.approved {
            None => self.choose_first(),
            // Only a person approves another program, and no order overrules that.
            Some(own) if self.stage == ApprovalStage::Early || own.kind == OfferKind::Foreign => {
                Some(own.digest)
            }
            Some(own) => self.choose_again(own).or(Some(own.digest)),
        }
    }

    fn choose_first(&self) -> Option<Digest> {
        let is_late = self.stage >= ApprovalStage::Halfway;
        let rallying = self.rallying_point().filter(|_| is_late).map(|offer| offer.digest);
        let usual = match self.role {
            OrderRole::Proposer(own) => Some(own),
            OrderRole::Follower(offer) => offer.filter(|it| self.is_enough(it)).map(|it| it.digest),
        };
        rallying.or(usual).or(self.fallback.filter(|_| is_late))
    }

    /// It never moves to one member's terms, or a liar could lead it in circles.
    fn choose_again(&self, own: OfferedTerms) -> Option<Digest> {
        if let Some(agreed) = self.offers.iter().find(|offer| offer.has_quorum) {
            return self.can_take(agreed).then_some(agreed.digest);
        }
        let spoken = self.offers.iter().fold(PartySet::default(), |all, offer| all | offer.by);
        if self.stage == ApprovalStage::LastQuarter && spoken.len() >= self.committee.quorum() {
            return self.others_fallback(own).or(self.fallback);
        }
        let rallying = self.rallying_point();
        if let Some(best) = rallying.filter(|best| self.rank(best) >= self.rank(&own)) {
            return Some(best.digest);
        }
        // A bank that is merely the first must keep its terms, and liars alone must not move it.
        let is_outnumbered = (spoken - own.by).len() > self.committee.t();
        self.fallback.filter(|_| is_outnumbered && !self.is_backed(&own))
    }

    /// The best of the offers that t+1 members have approved, and that this order can take.
    fn rallying_point(&self) -> Option<&OfferedTerms> {
        let backed = self.offers.iter().filter(|offer| self.is_backed(offer));
        backed.filter(|offer| self.can_take(offer)).max_by_key(|it| self.rank(it))
    }

    /// Where a newcomer sees the others meet. Its own approval is no evidence of that.
    fn others_fallback(&self, own: OfferedTerms) -> Option<Digest> {
        let others = |it: &&OfferedTerms| it.by.len() - usize::from(it.digest == own.digest);
        let offers = self.offers.iter().filter(|offer| self.is_newcomer && self.can_take(offer));
        let backed = offers.filter(|offer| others(offer) > self.committee.t());
        backed.max_by_key(|offer| (others(offer), offer.digest)).map(|offer| offer.digest)
    }

    fn can_take(&self, offer: &OfferedTerms) -> bool {
        offer.kind.is_taken_if_backed(matches!(self.role, OrderRole::Follower(_)))
    }

    fn rank(&self, offer: &OfferedTerms) -> (bool, usize, Digest) {
        let suits_all = offer.kind == OfferKind::Fallback && self.is_backed(offer);
        (suits_all, offer.by.len(), offer.digest)
    }

    fn is_backed(&self, offer: &OfferedTerms) -> bool {
        offer.by.len() > self.committee.t()
    }

    /// Whether a follower takes the followed member's offer.
    fn is_enough(&self, offer: &OfferedTerms) -> bool {
        match offer.kind {
            OfferKind::Foreign => false,
            OfferKind::Major => self.is_backed(offer),
            OfferKind::Fallback | OfferKind::Own | OfferKind::Minor => {
                self.fallback.is_some() || self.is_backed(offer)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: usize = 0;
    const LIMITS: usize = 1;
    const REGROUPED: usize = 2;
    const TERMS: usize = 3;

    /// Seven banks, of which the first two are down or lie, and bank 2 is followed.
    #[derive(Clone, Copy, Debug)]
    struct Night {
        /// Each bank's own terms, unless it follows.
        own: [Option<usize>; 7],
        approved: [Option<usize>; 7],
        /// It has no last night, and its file has the terms `REGROUPED`.
        newcomer: Option<usize>,
    }

    fn digest(terms: usize) -> Digest {
        Digest([terms as u8; 32])
    }

    impl Night {
        fn new(proposers: &[usize]) -> Self {
            let own = std::array::from_fn(|bank| proposers.get(bank.checked_sub(2)?).copied());
            Self { own, approved: [None; 7], newcomer: None }
        }

        fn choice(&self, bank: usize, stage: ApprovalStage) -> Option<usize> {
            let by = |terms| (0..7).filter(|other| self.approved[*other] == Some(terms)).collect();
            let is_newcomer = self.newcomer == Some(bank);
            let fallback = if is_newcomer { REGROUPED } else { OLD };
            let offer = |terms: usize| OfferedTerms {
                digest: digest(terms),
                by: by(terms),
                has_quorum: PartySet::len(&by(terms)) >= 5,
                kind: match terms {
                    _ if terms == fallback => OfferKind::Fallback,
                    _ if self.own[bank] == Some(terms) => OfferKind::Own,
                    LIMITS => OfferKind::Minor,
                    _ => OfferKind::Major,
                },
            };
            let offers: Vec<_> = (0..TERMS).map(offer).filter(|it| !it.by.is_empty()).collect();
            let follower = OrderRole::Follower(self.approved[2].map(offer));
            let situation = Situation {
                committee: Committee { n: 7 },
                role: self.own[bank].map_or(follower, |own| OrderRole::Proposer(digest(own))),
                stage,
                offers: &offers,
                approved: self.approved[bank].map(offer),
                fallback: Some(digest(fallback)),
                is_newcomer,
            };
            situation.choose().map(|digest| digest.0[0].into())
        }

        /// Lets the running banks choose, all on the same view, until none moves. Gives the terms
        /// that the night opens on.
        fn settle(&mut self, running: &[usize], stage: ApprovalStage) -> Option<usize> {
            for _ in 0..5 {
                let before = *self;
                running.iter().for_each(|bank| self.approved[*bank] = before.choice(*bank, stage));
                let count = |terms| self.approved.iter().filter(|it| **it == Some(terms)).count();
                let opened = (0..TERMS).find(|terms| count(*terms) >= 5);
                if opened.is_some() || self.approved == before.approved {
                    return opened;
                }
            }
            panic!("the banks go in circles: {self:?}");
        }
    }

    const HONEST: [usize; 5] = [2, 3, 4, 5, 6];

    #[test]
    fn regrouped_cells_take_three_members_and_limits_take_one() {
        assert_eq!(Night::new(&[LIMITS]).settle(&HONEST, ApprovalStage::Early), Some(LIMITS));
        assert_eq!(
            Night::new(&[REGROUPED; 3]).settle(&HONEST, ApprovalStage::Early),
            Some(REGROUPED)
        );
        let mut night = Night::new(&[REGROUPED; 2]);
        assert_eq!(night.settle(&HONEST, ApprovalStage::Early), None);
        assert_eq!(night.approved[4..], [None; 3]);
        assert_eq!(night.settle(&HONEST, ApprovalStage::Halfway), Some(OLD));
    }

    #[test]
    fn a_late_follower_joins_the_others() {
        let mut night = Night::new(&[LIMITS]);
        assert_eq!(night.settle(&HONEST[..4], ApprovalStage::Early), None);
        night.approved[6] = Some(OLD);
        assert_eq!(night.settle(&HONEST, ApprovalStage::Halfway), Some(LIMITS));
    }

    /// The log may lag behind the last approval, or the session may wait for its turn to open.
    #[test]
    fn approvals_that_a_quorum_shares_are_no_split() {
        let mut night = Night::new(&[LIMITS]);
        night.approved[2..].fill(Some(LIMITS));
        for bank in HONEST {
            assert_eq!(night.choice(bank, ApprovalStage::LastQuarter), Some(LIMITS));
        }
        night.approved[0] = Some(REGROUPED);
        assert_eq!(night.choice(0, ApprovalStage::LastQuarter), Some(LIMITS));
    }

    #[test]
    fn a_newcomer_gives_up_its_own_file_however_the_banks_are_split() {
        let choices = [None, Some(OLD), Some(LIMITS), Some(REGROUPED)];
        for case in 0..4_usize.pow(7) {
            let mut night = Night { newcomer: Some(6), ..Night::new(&[LIMITS]) };
            night.approved = std::array::from_fn(|bank| choices[case >> (2 * bank) & 3]);
            assert!(night.settle(&HONEST, ApprovalStage::LastQuarter).is_some(), "{night:?}");
        }
    }

    #[test]
    fn liars_cannot_make_the_first_bank_give_up_its_catalogue() {
        let mut night = Night::new(&[REGROUPED; 5]);
        night.approved[..2].fill(Some(OLD));
        assert_eq!(night.settle(&[2], ApprovalStage::LastQuarter), None);
        assert_eq!(night.settle(&HONEST, ApprovalStage::Halfway), Some(REGROUPED));
    }

    #[test]
    fn however_the_banks_are_split_the_night_opens_by_its_last_quarter() {
        let choices = [None, Some(OLD), Some(LIMITS), Some(REGROUPED)];
        for proposers in [&[LIMITS][..], &[REGROUPED; 2], &[LIMITS, REGROUPED, REGROUPED, OLD]] {
            for case in 0..4_usize.pow(7) {
                let mut night = Night::new(proposers);
                night.approved = std::array::from_fn(|bank| choices[case >> (2 * bank) & 3]);
                let opened = night.settle(&HONEST, ApprovalStage::Halfway);
                let opened = opened.or_else(|| night.settle(&HONEST, ApprovalStage::LastQuarter));
                assert!(opened.is_some(), "{night:?}");
            }
        }
    }
}
