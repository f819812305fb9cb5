//! How the honest filers fared.

use crate::board::{FilersDone, Reading, Time, Wait, seconds};
use serde::Serialize;

/// The peak is the mean over the best time of this length.
const PEAK_MS: Time = 30_000;
/// Waits are also given for the filers that came in each such time.
const ARRIVALS_MS: Time = 10_000;

/// Each is absent in a night without honest filers.
#[derive(Clone, Serialize)]
pub(super) struct FilerFigures {
    pub filer_packet_bytes_max: Option<u64>,
    pub filers_per_s_peak: Option<f64>,
    pub filer_receipt_s_p50: Option<f64>,
    pub filer_receipt_s_p99: Option<f64>,
    pub filer_receipt_s_max: Option<f64>,
    pub filer_steps_s_mean: Option<[f64; 4]>,
    /// The same of the slowest 1%.
    pub filer_steps_s_slowest: Option<[f64; 4]>,
    /// For each ten seconds of arrivals: how many came, their median wait and their longest.
    pub filer_waits_by_arrival: Vec<(usize, f64, f64)>,
    pub filers_dealt_ahead: usize,
}

/// What the mean node used for one more filer's book, folds included.
#[derive(Clone, Serialize)]
pub(super) struct BookCost {
    pub bytes_sent_per_book: u64,
    pub cpu_ms_per_book: f64,
}

impl BookCost {
    /// There is none unless most of the `seats` filed while nothing else was awaited.
    pub fn new(nodes: &[&[Reading; 2]], seats: usize) -> Option<Self> {
        let sum = |of: fn(&Reading) -> f64| nodes.iter().map(|[a, b]| of(b) - of(a)).sum::<f64>();
        let books = sum(|it| it.books as f64);
        (2.0 * books > (seats * nodes.len()) as f64).then(|| Self {
            bytes_sent_per_book: (sum(|it| it.bytes_sent as f64) / books) as u64,
            cpu_ms_per_book: super::round(1e3 * sum(|it| it.cpu_s) / books),
        })
    }
}

impl FilerFigures {
    pub fn new(hosts: &[&FilersDone]) -> Self {
        let total = |steps: &[Time; 4]| steps.iter().sum::<Time>();
        let mut all = Vec::from_iter(hosts.iter().flat_map(|host| host.waits.iter().copied()));
        all.sort_by_key(|(_, steps)| total(steps));
        let (waits, mut times): (Vec<_>, Vec<_>) =
            all.iter().map(|(came, steps)| (seconds(0, total(steps)), came + total(steps))).unzip();
        times.sort_unstable();
        let percentile =
            |rank: usize| Some(waits[(waits.len() * rank).div_ceil(100).checked_sub(1)?]);
        let from = |first: usize| times[first..].partition_point(|it| *it < times[first] + PEAK_MS);
        let most = (0..times.len()).map(from).max();
        let means = |waits: &[Wait]| {
            let sum = |step: usize| waits.iter().map(|(_, steps)| steps[step]).sum::<Time>();
            most.map(|_| std::array::from_fn(|step| seconds(0, sum(step) / waits.len() as Time)))
        };
        let first = all.iter().map(|(came, _)| *came).min().unwrap_or_default();
        let mut by_arrival = Vec::new();
        for ((came, _), wait) in all.iter().zip(&waits) {
            let nth = ((came - first) / ARRIVALS_MS) as usize;
            by_arrival.resize(by_arrival.len().max(nth + 1), Vec::new());
            by_arrival[nth].push(*wait);
        }
        let sum_up = |waits: &Vec<f64>| {
            let [median, longest] = [waits.get(waits.len() / 2), waits.last()];
            (waits.len(), *median.unwrap_or(&0.0), *longest.unwrap_or(&0.0))
        };
        Self {
            filer_waits_by_arrival: by_arrival.iter().map(sum_up).collect(),
            filer_packet_bytes_max: most.and(hosts.iter().map(|host| host.packet_bytes).max()),
            filers_per_s_peak: most.map(|most| super::round(most as f64 / seconds(0, PEAK_MS))),
            filer_receipt_s_p50: percentile(50),
            filer_receipt_s_p99: percentile(99),
            filer_receipt_s_max: percentile(100),
            filer_steps_s_mean: means(&all),
            filer_steps_s_slowest: means(&all[all.len() * 99 / 100..]),
            filers_dealt_ahead: hosts.iter().map(|host| host.dealt_ahead).sum(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_figures_are_over_all_hosts() {
        let host = |waits: Vec<_>, packet_bytes| FilersDone {
            waits,
            packet_bytes,
            ..FilersDone::default()
        };
        let steady = host((1..=140).map(|nth| (0, [1000, 0, 0, (nth - 1) * 1000])).collect(), 7);
        let burst = host(vec![(99_500, [0, 0, 0, 500]); 60], 9);
        let it = FilerFigures::new(&[&steady, &burst]);
        let waits = [it.filer_receipt_s_p50, it.filer_receipt_s_p99, it.filer_receipt_s_max];
        assert_eq!(waits, [40.0, 138.0, 140.0].map(Some));
        assert_eq!((it.filers_per_s_peak, it.filer_packet_bytes_max), (Some(3.0), Some(9)));
        assert_eq!(it.filer_waits_by_arrival.iter().map(|it| it.0).sum::<usize>(), 200);
        assert_eq!(it.filer_steps_s_slowest, Some([1.0, 0.0, 0.0, 138.5]));
        assert_eq!(FilerFigures::new(&[&FilersDone::default()]).filer_receipt_s_max, None);
    }
}
