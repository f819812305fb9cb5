//! Which terms an order approves for a session that has not opened.
//!
//! A session opens on a quorum of like approvals, so with t members down all the others must agree.
//! They see the same approvals in the log, and from halfway to the cut-off they all move by the same
//! rule. Last night's tables are where they meet, since every order accepts those.

use tidewater_base::{Committee, Digest, PartySet};

/// What some terms are to an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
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

impl Kind {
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
pub(super) struct Offer {
    pub digest: Digest,
    pub by: PartySet,
    pub kind: Kind,
}

/// How much of the time from a session's approval to its cut-off has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Early,
    Halfway,
    LastQuarter,
}

/// Where an order gets its tables.
#[derive(Clone, Copy)]
pub(super) enum Role {
    /// From its own job, whose terms have this digest.
    Proposer(Digest),
    /// From another member, whose offer this is.
    Follower(Option<Offer>),
}

pub(super) struct Situation<'a> {
    pub committee: Committee,
    pub role: Role,
    pub stage: Stage,
    pub offers: &'a [Offer],
    /// The offer that has this bank's approval.
    pub approved: Option<Offer>,
    /// The terms with last night's tables, unless a later night's may still be on their way.
    pub fallback: Option<Digest>,
}

impl Situation<'_> {
    /// The terms that should have this bank's approval, if any.
    pub fn choose(&self) -> Option<Digest> {
        match self.approved {
            None => self.choose_first(),
            // Only a person approves another program, and no order overrules that.
            Some(own) if self.stage == Stage::Early || own.kind == Kind::Foreign => {
                Some(own.digest)
            }
            Some(own) => self.choose_again(own).or(Some(own.digest)),
        }
    }

    fn choose_first(&self) -> Option<Digest> {
        let is_late = self.stage >= Stage::Halfway;
        let rallying = self.rallying_point().filter(|_| is_late).map(|offer| offer.digest);
        let usual = match self.role {
            Role::Proposer(own) => Some(own),
            Role::Follower(offer) => offer.filter(|it| self.is_enough(it)).map(|it| it.digest),
        };
        rallying.or(usual).or(self.fallback.filter(|_| is_late))
    }

    /// It never moves to one member's terms, or a liar could lead it in circles.
    fn choose_again(&self, own: Offer) -> Option<Digest> {
        let spoken = self.offers.iter().fold(PartySet::default(), |all, offer| all | offer.by);
        if self.stage == Stage::LastQuarter && spoken.len() >= self.committee.quorum() {
            return self.fallback;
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
    fn rallying_point(&self) -> Option<&Offer> {
        let follows = matches!(self.role, Role::Follower(_));
        let backed = self.offers.iter().filter(|offer| self.is_backed(offer));
        backed.filter(|offer| offer.kind.is_taken_if_backed(follows)).max_by_key(|it| self.rank(it))
    }

    fn rank(&self, offer: &Offer) -> (bool, usize, Digest) {
        let suits_all = offer.kind == Kind::Fallback && self.is_backed(offer);
        (suits_all, offer.by.len(), offer.digest)
    }

    fn is_backed(&self, offer: &Offer) -> bool {
        offer.by.len() > self.committee.t()
    }

    /// Whether a follower takes the followed member's offer.
    fn is_enough(&self, offer: &Offer) -> bool {
        match offer.kind {
            Kind::Foreign => false,
            Kind::Major => self.is_backed(offer),
            Kind::Fallback | Kind::Own | Kind::Minor => {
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
    }

    fn digest(terms: usize) -> Digest {
        Digest([terms as u8; 32])
    }

    impl Night {
        fn new(proposers: &[usize]) -> Self {
            let own = std::array::from_fn(|bank| proposers.get(bank.checked_sub(2)?).copied());
            Self { own, approved: [None; 7] }
        }

        fn choice(&self, bank: usize, stage: Stage) -> Option<usize> {
            let offer = |terms: usize| Offer {
                digest: digest(terms),
                by: (0..7).filter(|other| self.approved[*other] == Some(terms)).collect(),
                kind: match terms {
                    OLD => Kind::Fallback,
                    _ if self.own[bank] == Some(terms) => Kind::Own,
                    LIMITS => Kind::Minor,
                    _ => Kind::Major,
                },
            };
            let offers: Vec<_> = (0..TERMS).map(offer).filter(|it| !it.by.is_empty()).collect();
            let follower = Role::Follower(self.approved[2].map(offer));
            let situation = Situation {
                committee: Committee { n: 7 },
                role: self.own[bank].map_or(follower, |own| Role::Proposer(digest(own))),
                stage,
                offers: &offers,
                approved: self.approved[bank].map(offer),
                fallback: Some(digest(OLD)),
            };
            situation.choose().map(|digest| digest.0[0].into())
        }

        /// Lets the running banks choose, all on the same view, until none moves. Gives the terms
        /// that the night opens on.
        fn settle(&mut self, running: &[usize], stage: Stage) -> Option<usize> {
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
        assert_eq!(Night::new(&[LIMITS]).settle(&HONEST, Stage::Early), Some(LIMITS));
        assert_eq!(Night::new(&[REGROUPED; 3]).settle(&HONEST, Stage::Early), Some(REGROUPED));
        let mut night = Night::new(&[REGROUPED; 2]);
        assert_eq!(night.settle(&HONEST, Stage::Early), None);
        assert_eq!(night.approved[4..], [None; 3]);
        assert_eq!(night.settle(&HONEST, Stage::Halfway), Some(OLD));
    }

    #[test]
    fn a_late_follower_joins_the_others() {
        let mut night = Night::new(&[LIMITS]);
        assert_eq!(night.settle(&HONEST[..4], Stage::Early), None);
        night.approved[6] = Some(OLD);
        assert_eq!(night.settle(&HONEST, Stage::Halfway), Some(LIMITS));
    }

    #[test]
    fn liars_cannot_make_the_first_bank_give_up_its_catalogue() {
        let mut night = Night::new(&[REGROUPED; 5]);
        night.approved[..2].fill(Some(OLD));
        assert_eq!(night.settle(&[2], Stage::LastQuarter), None);
        assert_eq!(night.settle(&HONEST, Stage::Halfway), Some(REGROUPED));
    }

    #[test]
    fn however_the_banks_are_split_the_night_opens_by_its_last_quarter() {
        let choices = [None, Some(OLD), Some(LIMITS), Some(REGROUPED)];
        for proposers in [&[LIMITS][..], &[REGROUPED; 2], &[LIMITS, REGROUPED, REGROUPED, OLD]] {
            for case in 0..4_usize.pow(7) {
                let mut night = Night::new(proposers);
                night.approved = std::array::from_fn(|bank| choices[case >> (2 * bank) & 3]);
                let opened = night.settle(&HONEST, Stage::Halfway);
                let opened = opened.or_else(|| night.settle(&HONEST, Stage::LastQuarter));
                assert!(opened.is_some(), "{night:?}");
            }
        }
    }
}
