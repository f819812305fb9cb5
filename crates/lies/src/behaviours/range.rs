//! A bank that deals a figure past the program's bound, or a secret key twice.

use crate::{
    forgery::exceed,
    scene::{Lie, Scene},
};
use tidewater_protocol::{Command, Motion, Offer, Purpose, Vote, avss};

#[derive(Default)]
pub(super) struct OutOfRange {
    /// Whether the newest submission breaks a bound.
    breaks: bool,
    is_by_one_unit: bool,
}

impl OutOfRange {
    pub fn by_one_unit() -> Self {
        Self { breaks: false, is_by_one_unit: true }
    }
}

impl Lie for OutOfRange {
    fn command(&mut self, scene: &mut Scene, command: &mut Command) {
        let Command::Submit { session, offer: Offer { figures, .. } } = command else { return };
        let Some(plan) = scene.engine.plan(session) else { return };
        if plan.sizes().is_none() || plan.check_figures(figures).is_err() {
            return;
        }
        let mut forged = figures.clone();
        if let Some(axis) = plan.declarations().secret_axis().filter(|axis| axis.rows > 1) {
            // It lists its last key twice, to count as two banks, or else out of order. Their digest follows them.
            let last = forged.len() - 2;
            let key = forged[last].max(1);
            forged[last] = key;
            forged[last + 1 - if self.is_by_one_unit { 2 } else { axis.rows }] = key;
        } else if self.is_by_one_unit {
            exceed(&plan, &mut forged, scene.clock.now.as_micros() as usize, 1);
        } else {
            // Every digit is a quarter of the prime, which is far from zero at every precision.
            let prime = plan.base().prime() as i128;
            let powers = std::iter::successors(Some(prime), |power| power.checked_mul(prime));
            let powers = powers.take(plan.base().max_digits());
            forged[0] = powers.map(|power| power / prime * (prime / 4)).sum();
        }
        self.breaks = plan.check_figures(&forged).is_err();
        if self.breaks {
            *figures = forged;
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
