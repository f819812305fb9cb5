//! What a run is likely to take of a node if nobody fails, and no bank corrects its book.
//!
//! A [`Footprint`]'s disk is a reserve, of which such a run uses a quarter or so. This tells how many nodes
//! fit one machine, and a summary shows it. Nothing is approved by it.

use crate::footprint::{BYTES_FOR_EACH_PAIR, sent_to_make};
use crate::{Cost, Footprint, Plan};

/// What a node's store takes for the smallest session.
const LEAST_DISK: u64 = 8 << 20;
/// The most stock and opened values that a cold session keeps, with the least window.
const KEPT_WHEN_COLD: u64 = 1120 << 20;

/// How much of its stock a node holds at once, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct LotSizes {
    /// The most memory that lots in the making hold.
    pub in_the_making: u64,
    /// The most finished stock in memory.
    pub resident: u64,
    /// Whether that stock is only in memory. The disk then keeps all that it was made from.
    pub keeps_dealings: bool,
}

impl LotSizes {
    /// The sizes of every real consortium.
    pub const USUAL: Self = Self {
        in_the_making: Footprint::MOST_IN_LOTS,
        resident: Footprint::MOST_RESIDENT,
        keeps_dealings: true,
    };
    /// The sizes of the lab's lean nodes.
    pub const LEAN: Self =
        Self { in_the_making: 128 << 20, resident: 128 << 20, keeps_dealings: false };
}

/// One node's likely peaks, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct HealthyUse {
    /// Of its memory.
    pub memory: u64,
    /// Of its disk.
    pub disk: u64,
}

impl Plan {
    /// Estimates what a healthy run takes of each node.
    pub fn healthy_use(&self, sizes: LotSizes, cold: bool) -> HealthyUse {
        let cold = cold || self.is_cold();
        let needs = self.footprint_in(sizes).when(cold);
        let committee = self.committee();
        let (n, t) = (committee.n as u64, committee.t() as u64);
        // Few flags of a screen are 1, as a rule.
        let Cost { demand, opened_bytes: opened, .. } = self.cost_under(|_| 0);
        let making: u64 = demand.iter().map(|(item, count)| sent_to_make(item) * count).sum();
        let items: u64 = demand.iter().map(|(item, count)| item.bytes() * count).sum();
        let finished = self.finished_disk(&demand);
        let resident = if sizes.keeps_dealings { sizes.resident.min(items) } else { 0 };
        let whole = (u128::from(making) * u128::from(resident) / u128::from(items.max(1))) as u64;
        let stock = making.min(finished + whole + sizes.in_the_making / 2) + opened / (t + 1);
        let reserve = self.disk_needs(cold);
        // A cold session keeps its window and a few checkpoints, and saves its wires at each.
        let window = u64::from(self.window_mib()) << 20;
        let least = Footprint::WINDOWS * Footprint::WINDOW;
        // Kinds share lots, whose dealings stay until the last kind is used up.
        let shared = if demand.iter().count() > 1 { 3 * least } else { 0 };
        let kept = window - least + KEPT_WHEN_COLD + shared;
        let run = if cold { stock.min(kept) + 2 * self.most_in_wires() } else { stock };
        // The reserve for filers, readers and kept nights is for a healthy run already.
        let of_banks = self.dispersed_disk(committee.n) + self.passing_disk(self.most_in_wires());
        let rest = needs.disk - reserve.run - of_banks;
        // The archive has the terms again, and the log and the store's index grow with the pairs of banks.
        let besides = LEAST_DISK + self.terms_bytes() + n * n * BYTES_FOR_EACH_PAIR;
        let books = committee.quorum() as u64 * self.delta_disk();
        HealthyUse { memory: needs.memory, disk: books + run + rest + besides }
    }
}
