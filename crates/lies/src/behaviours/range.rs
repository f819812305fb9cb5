//! A bank that deals a figure far past the program's bound.

use crate::scene::{Lie, Scene};
use tidewater_protocol::{Command, Motion, Offer, Purpose, Vote, avss};

#[derive(Default)]
pub(super) struct OutOfRange {
    /// Whether the newest submission breaks a bound.
    breaks: bool,
}

impl Lie for OutOfRange {
    fn command(&mut self, scene: &mut Scene, command: &mut Command) {
        let Command::Submit { session, offer: Offer { figures, .. } } = command else { return };
        let Some((plan, first)) = scene.engine.plan(session).zip(figures.first().copied()) else {
            return;
        };
        // Every digit is a quarter of the prime, which is far from zero at every precision.
        let prime = plan.base().prime() as i128;
        let powers = std::iter::successors(Some(prime), |power| power.checked_mul(prime));
        figures[0] =
            powers.take(plan.base().max_digits()).map(|power| power / prime * (prime / 4)).sum();
        self.breaks = plan.check_figures(figures).is_err();
        if !self.breaks {
            figures[0] = first;
        }
    }

    fn vote(&mut self, scene: &mut Scene, vote: Vote) -> Option<Vote> {
        let is_input = matches!(
            vote,
            Vote::In(_, Motion::Avss(avss::Motion::Deal { purpose: Purpose::Input { .. }, .. }))
        );
        Some(if is_input && self.breaks { scene.lie(vote) } else { vote })
    }
}
