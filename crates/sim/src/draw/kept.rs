//! Draws nights that keep, sessions that read them, and what strikes in between.

use super::{Draw, Theme};
use crate::{Loss, Milestone, Scenario, Step, Traffic, ms, set};

impl Draw {
    pub(super) fn add_kept(&mut self, scenario: &mut Scenario) {
        for (at, night) in scenario.nights.iter_mut().enumerate() {
            night.kept.seconds = Some(self.pick(&[1, 60, 86_400, 86_400, 86_400, 86_400]));
            night.kept.has_labels = true;
            if at > 0 && night.filers.is_empty() && night.program.lanes <= 100 && self.one_in(2) {
                night.kept.reads = vec![1];
            }
        }
        // A disk for one night would refuse the next.
        for earlier in 0..if self.theme == Theme::Refill { 0 } else { self.pick(&[1, 1, 2]) } {
            let count = if self.one_in(2) { 1 } else { scenario.nights.len() - earlier };
            scenario.add_query(&Vec::from_iter((1..=count).rev().map(|back| back + earlier)), None);
            let query = scenario.nights.last_mut().expect("it was just added");
            query.program.lanes = query.program.lanes.min(100);
            let delay = self.time();
            query.banks.iter_mut().flat_map(|bank| &mut bank.approves).for_each(|it| *it += delay);
        }
        if self.one_in(3) {
            scenario.plots.push(self.held_annex());
        }
        for _ in 0..self.pick(&[0, 1, 3]) {
            let night = self.pick(&[0, scenario.nights.len() - 1]);
            let cue = Step::Until(
                night,
                self.pick(&[Milestone::Opened, Milestone::Sealed, Milestone::Over]),
            );
            let party = self.pick(&Vec::from_iter(0..self.committee.n));
            scenario.plots.push(
                [&[cue; 8][..], &[Step::Wait(self.time() / 4), Step::Refold(party)]].concat(),
            );
        }
        if self.one_in(6) {
            let (wait, by) = (Step::Wait(self.time()), self.any_parties());
            scenario.plots.push(vec![Step::Until(0, Milestone::Over), wait, Step::Forget(0, by)]);
        }
        if self.theme == Theme::None {
            if self.one_in(3) {
                self.restore_before_annex(scenario);
            }
            self.restore_once_kept(scenario);
        }
    }

    /// A party loses its disk after the first night, and may hear from no dealer until that is folded.
    /// This ends a plot that has lost disks, so that no more are lost at once.
    fn restore_once_kept(&mut self, scenario: &mut Scenario) {
        let Some((party, plot)) = super::readers::losing_plot(scenario) else { return };
        let own = set([party]);
        plot.extend([
            Step::CaughtUp(party),
            Step::Until(0, Milestone::Over),
            Step::Wait(self.time()),
        ]);
        plot.extend([Step::Crash(own), Step::Lose(party, self.pick(&[Loss::Old, Loss::Empty]))]);
        plot.extend([
            Step::Deafen(own, Traffic::Dealings),
            Step::Restart(own),
            Step::Joined(party),
        ]);
        plot.extend([Step::Wait(ms(self.pick(&[0, 50_000, 50_000]))), Step::Feed(own)]);
    }
}
