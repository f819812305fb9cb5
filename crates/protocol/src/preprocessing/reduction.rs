//! One of a king's two questions: whom it asks for whole answers, and when it has heard enough.

use super::{Lot, LotUse, Topic};
use crate::{
    Offence, Request,
    context::{
        cx::{Cx, Timer},
        lull::{Lull, Patience},
        ranking::{Ties, spare_peers},
        waits::Wait,
    },
    ledger::Session,
};
use std::time::Duration;
use tidewater_algebra::ring;
use tidewater_base::{Digest, PartySet};
use tidewater_sharing::reduction::{Finding, Layout, Stage, Tally};

/// How a question ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Conclusion {
    /// The answers of `basis` define the result. Those of `dissenters` do not fit it.
    Decoded { basis: PartySet, dissenters: PartySet },
    /// Some answer is wrong, and the king cannot tell which.
    Foul,
}

pub(super) struct Reduction {
    stage: Stage,
    /// Who is asked for a whole answer. The others are asked for its digest.
    whole: PartySet,
    /// There is none until the log has fixed the question.
    inquiry: Option<Inquiry>,
}

struct Inquiry {
    tally: Tally,
    /// The parties whose answers counted when it was last decoded.
    among: PartySet,
    /// What their answers came to.
    finding: Finding,
    since: Duration,
    /// The wait for more whole answers.
    lull: Lull,
    confirming: Timer,
    is_widened: bool,
    /// The king's best guess from `finding`, once it has needed one.
    guess: Option<Conclusion>,
}

impl Reduction {
    pub fn new(cx: &Cx, session: &Session, lot: &Lot, stage: Stage) -> Self {
        let whole = pick(cx, lot, eligible(cx, session), needed(cx) + spare_peers(cx.committee));
        Self { stage, whole, inquiry: None }
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// The answers so far.
    pub fn tally(&self) -> Option<&Tally> {
        self.inquiry.as_ref().map(|inquiry| &inquiry.tally)
    }

    /// Whether its answers did not settle it, so that one of them is a lie.
    pub fn has_guessed(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.guess.is_some())
    }

    /// Keeps asking. That can start before the log has fixed the question, and so costs no time.
    pub fn ask(&self, cx: &mut Cx, session: &Session, lot: &Lot) {
        let heard = self.tally().map(Tally::heard).unwrap_or_default();
        let heard_whole = self.tally().map(Tally::whole).unwrap_or_default();
        // An answer is as long as its mask. Each dealer's zeros give fewer than n times as many by
        // extraction, and t masks are cut from those.
        let max_len = ring::bytes(&lot.dealt.zeros) * cx.committee.n.div_ceil(cx.committee.t());
        let among = eligible(cx, session);
        let for_whole = (among & self.whole) - heard_whole;
        let for_digests = among - self.whole - heard;
        cx.io.asking.want(self.request(session, lot, true), for_whole, max_len);
        cx.io.asking.want(self.request(session, lot, false), for_digests, size_of::<Digest>());
    }

    fn request(&self, session: &Session, lot: &Lot, whole: bool) -> Request {
        Request::In(session.id, Topic::Answer { lot: lot.id, stage: self.stage, whole }.into())
    }

    /// Takes in the answers to a question that the log has fixed, until it ends. Unless it
    /// `may_fail`, a question about stock goes on while its answers cannot be corrected.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        layout: &Layout,
        may_fail: bool,
    ) -> Option<Conclusion> {
        let among = eligible(cx, session);
        let is_trial = matches!(lot.usage, LotUse::Trial(_));
        let for_whole = self.request(session, lot, true);
        let for_digests = self.request(session, lot, false);
        let inquiry = self.inquiry.get_or_insert_with(|| {
            // The seal has shown who is prompt.
            self.whole = if is_trial {
                among
            } else {
                pick(cx, lot, among, needed(cx) + spare_peers(cx.committee))
            };
            Inquiry::new(cx, lot, layout, self.stage)
        });
        let has_news = inquiry.take(cx, lot, &for_whole, &for_digests);
        if has_news || inquiry.among != among {
            inquiry.among = among;
            inquiry.finding = inquiry.tally.find(among);
            inquiry.guess = None;
        }
        let expected = among & cx.io.reachable;
        let have = inquiry.tally.whole() & among;
        let patience = Patience::of(Wait::Answers.after(cx, cx.now() - inquiry.since));
        let conclusion = match inquiry.finding {
            Finding::Short => {
                self.whole =
                    self.whole | inquiry.replacements(cx, lot, self.whole, expected, patience);
                None
            }
            Finding::Near { basis, dissenters, lead } if lead >= 0 && !is_trial => {
                // Faking this lead takes more than t/2 liars. A smaller one is taken if no more is
                // likely to be heard, since a wrong result only fails the check.
                let is_sure = lead as usize > cx.committee.t() / 2
                    || (expected - cx.restless()).is_subset(inquiry.tally.heard())
                    || cx.after(&mut inquiry.confirming, cx.wait(Wait::Confirmation));
                is_sure.then_some(Conclusion::Decoded { basis, dissenters })
            }
            // Some answer is a lie, or this is a trial. Either way, every whole answer helps.
            Finding::Near { .. } | Finding::Foul => {
                if !among.is_subset(self.whole) {
                    self.whole = self.whole | among;
                    inquiry.lull = Lull::default();
                }
                let missing = (expected - have).len();
                let is_over = missing == 0
                    || inquiry.lull.is_over(cx, inquiry.tally.whole().len(), missing, patience);
                let conclusion =
                    is_over.then(|| if is_trial { Conclusion::Foul } else { inquiry.guess(cx) });
                conclusion
                    .filter(|conclusion| may_fail || is_trial || *conclusion != Conclusion::Foul)
            }
        };
        if conclusion.is_none() {
            self.ask(cx, session, lot);
        }
        conclusion
    }
}

impl Inquiry {
    fn new(cx: &Cx, lot: &Lot, layout: &Layout, stage: Stage) -> Self {
        let seed = cx.fresh("tidewater 1 tally", &(lot.id, stage));
        Self {
            tally: Tally::new(cx.committee, layout.answer(stage), seed),
            among: PartySet::default(),
            finding: Finding::Short,
            since: cx.now(),
            lull: Lull::default(),
            confirming: Timer::default(),
            is_widened: false,
            guess: None,
        }
    }

    /// Adds what has come to the tally, and says whether anything has.
    fn take(&mut self, cx: &mut Cx, lot: &Lot, whole: &Request, digests: &Request) -> bool {
        let whole = cx.io.asking.take(whole);
        let digests = cx.io.asking.take(digests);
        for (party, bytes) in &whole {
            let fits = self.tally.add(*party, bytes);
            if !fits {
                let evidence = format_args!("its answer in lot {} has the wrong length", lot.id);
                cx.accuse(*party, Offence::BadPreprocessing, evidence);
            }
        }
        for (party, bytes) in &digests {
            self.tally.add_digest(*party, Digest(bytes[..].try_into().unwrap_or_default()));
        }
        !whole.is_empty() || !digests.is_empty()
    }

    /// Whom else to ask for a whole answer, while too few have come. Digests outrun answers, so the
    /// wait starts only when at most t are missing. After a second wait everyone is asked.
    fn replacements(
        &mut self,
        cx: &mut Cx,
        lot: &Lot,
        asked: PartySet,
        expected: PartySet,
        patience: Patience,
    ) -> PartySet {
        let have = self.tally.whole() & self.among;
        let coming = (asked & expected) - have;
        let unasked = expected - asked - have;
        // Those that can no longer be expected are replaced at once.
        let short = needed(cx).saturating_sub(have.len() + coming.len());
        if short > 0 {
            return pick(cx, lot, unasked, short);
        }
        if unasked.is_empty() || have.len() <= cx.committee.t() {
            return PartySet::default();
        }
        if !self.lull.is_over(cx, have.len(), coming.len(), patience) {
            return PartySet::default();
        }
        self.lull = Lull::default();
        cx.again();
        if self.is_widened {
            return unasked;
        }
        self.is_widened = true;
        // A party that has sent its digest has its answer ready.
        let count = needed(cx) - have.len() + spare_peers(cx.committee);
        pick(cx, lot, unasked & self.tally.heard(), count)
    }

    fn guess(&mut self, cx: &Cx) -> Conclusion {
        let guess = self.guess.unwrap_or_else(|| self.best_guess(cx));
        *self.guess.insert(guess)
    }

    /// No more answers are likely to come, and those that did do not settle it. A lie counts half as
    /// much once the liar is left out, so this leaves out more and more of the least trusted.
    ///
    /// Liars can spoil a slice with one lie if the rest of them are silent. But to spoil it among
    /// those who have never failed this king, half of their number there must lie or be silent, and
    /// so drop out. That ends after about log t burnt lots.
    fn best_guess(&mut self, cx: &Cx) -> Conclusion {
        if let Finding::Near { basis, dissenters, .. } = self.finding {
            return Conclusion::Decoded { basis, dissenters };
        }
        let distrust = distrust(cx);
        let mut trusted = self.among & self.tally.whole();
        while let Some(worst) = trusted.iter().map(|party| distrust[party]).max() {
            trusted = trusted.iter().filter(|party| distrust[*party] < worst).collect();
            match self.tally.find(trusted) {
                Finding::Near { basis, dissenters, .. } => {
                    return Conclusion::Decoded { basis, dissenters };
                }
                Finding::Short => break,
                Finding::Foul => {}
            }
        }
        Conclusion::Foul
    }
}

/// For each party, how little a king relies on its answer. Any party may be needed in the end.
fn distrust(cx: &Cx) -> Vec<(bool, u32)> {
    let reputation = &cx.io.reputation;
    let suspects = cx.suspects() | reputation.dissenters;
    let debts = &cx.ledger.record.spoilage.debts;
    let of = |party| {
        let debts = debts.get(&party).copied().unwrap_or(0);
        (suspects.contains(party), debts + reputation.absences(party))
    };
    (0..cx.committee.n).map(of).collect()
}

/// The answers that define a polynomial of degree 2t.
fn needed(cx: &Cx) -> usize {
    2 * cx.committee.t() + 1
}

/// The parties whose answers count. Every honest one does, once it has paid its debts.
fn eligible(cx: &Cx, session: &Session) -> PartySet {
    let record = &cx.ledger.record;
    let convicts = record.convicts.keys().copied().collect();
    let liars = cx.io.reputation.guilty_of(Offence::BadPreprocessing) | record.blamed(cx.committee);
    cx.committee.all() - liars - convicts - session.debtors(cx.committee)
}

/// The `count` most likely to answer well and soon, and otherwise at random. A party that did not
/// get its own dealing out is left in peace.
fn pick(cx: &Cx, lot: &Lot, parties: PartySet, count: usize) -> PartySet {
    let distrust = distrust(cx);
    let is_slow = |party| match lot.cut() {
        Some(_) => !lot.dealings.contains_key(&party),
        None => cx.ledger.record.late_dealers.contains(party),
    };
    let against = |party| (party != cx.me, is_slow(party), distrust[party]);
    let ranked = cx.ranked(parties & cx.io.reachable, against, Ties::Lottery(cx.lottery(&lot.id)));
    ranked.into_iter().take(count).collect()
}
