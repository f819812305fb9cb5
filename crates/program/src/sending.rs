//! What a node sends in a run, estimated from the plan alone.
//!
//! It counts the messages of each protocol, for a session with no faults. `journal/bytes-of-the-register.md` holds
//! that count against measured runs.

use crate::circuit::NodeId;
use crate::job::blinded_products;
use crate::machine::whole;
use crate::{Footprint, Plan};
use std::collections::BTreeMap;
use tidewater_algebra::ring::{Blind, Demand, Item, Leaves, Modulus};
use tidewater_base::Committee;

/// What a node sends for each bank in the smallest session: the log, the headers and the checks.
const SENT_FOR_EACH_BANK: u64 = 400 << 10;
/// What it sends to each bank in a step, besides shares: requests, digests and their packets.
const SENT_FOR_EACH_STEP: u64 = 1 << 10;
/// The spare rows of one hop, where rows are short.
const SPARE_BYTES: u64 = 1 << 20;
/// What frames and parity make of a byte, at the 1% of loss that parity is always sized for.
const ON_THE_WIRE: f64 = 1.07;
/// A lot's check hides and opens this part of its products.
const CHECKED: f64 = 1.0 / 16.0;
/// The spare items that lots make.
const SPARE_ITEMS: f64 = 1.0 / 32.0;
/// A lot is planned to do without one dealer in so many.
const SPARE_DEALER_ONE_IN: usize = 24;
/// A task asks one more peer than it needs for each so many of t.
const SPARE_PEER_ONE_IN: usize = 11;
/// A cold session with no screens whose lots have at most so many bytes of random sharings makes them in one round, which is
/// planned for only a quorum of dealers.
const ONE_ROUND: u64 = 384 << 20;
/// What slow members add to books and lots: their shares are dispersed, and their dealings and slices come too
/// late. This alone is fitted, and not counted.
const FOR_STRAGGLERS: f64 = 1.1;

/// What lots work on to make some items, in bytes.
#[derive(Clone, Copy, Default)]
struct Ingredients {
    /// The random sharings, with the products' pads.
    randoms: f64,
    /// The products that kings reduce.
    products: f64,
    /// What is opened to find the digits that are too large.
    tests: f64,
}

impl Ingredients {
    fn of(item: Item) -> Self {
        let modulus = item.columns()[0];
        let bytes = |modulus: Modulus, count: usize| (count * modulus.bytes()) as f64;
        let plain = |masks: usize, products: usize| Self {
            randoms: bytes(modulus, masks + products),
            products: bytes(modulus, products),
            tests: 0.0,
        };
        // Each bit is a square with no pad. A leaf has a product for each set of two bits or more, and the test
        // of the bound takes a triple.
        let number = |bits: u32, leaves: Leaves, tabled: usize| {
            let in_leaf = |bits: std::ops::Range<u32>| (1 << bits.len()) - 1 - bits.len();
            let in_tables: usize = leaves.bits(modulus).take(tabled).map(in_leaf).sum();
            let products = bytes(modulus, bits as usize) + bytes(modulus.base(), in_tables + 1);
            let two = bytes(modulus.base(), 2);
            Self { randoms: products + two, products, tests: two }
        };
        match item {
            Item::Random(_) => plain(1, 0),
            // Some of its elements are products, and each king makes a spare.
            Item::Matrices { .. } => plain(0, 1),
            Item::Products { pattern, .. } => plain(pattern.masks(), pattern.products()),
            Item::Powers { degree, .. } => plain(1, usize::from(degree) - 1),
            Item::Multiples { degree, .. } => plain(2, 2 * usize::from(degree) - 1),
            Item::Blinded { degree, paired, .. } => {
                let masks: usize = Item::blinds(degree, paired).map(Blind::masks).sum();
                plain(1 + masks, blinded_products(degree, paired) as usize)
            }
            Item::Digit(_) => number(modulus.digit_bits(), Leaves::Wide, usize::MAX),
            Item::NarrowDigit(_) => number(modulus.digit_bits(), Leaves::Narrow, usize::MAX),
            Item::Bare(_) => number(modulus.digit_bits(), Leaves::Wide, 1),
            Item::Parity(_) => {
                let wider = bytes(modulus, 2) - bytes(modulus.base(), 2);
                Self::of(Item::Bare(modulus.base()))
                    .plus(Self { randoms: wider, products: wider, tests: 0.0 }, 1.0)
            }
            // Six candidates in sixteen are dropped.
            Item::Decimal(_) => Self::default().plus(number(4, Leaves::Wide, 1), 1.6),
        }
    }

    fn of_all(demand: &Demand) -> Self {
        demand
            .iter()
            .fold(Self::default(), |all, (item, count)| all.plus(Self::of(item), count as f64))
    }

    fn plus(self, other: Self, times: f64) -> Self {
        Self {
            randoms: self.randoms + other.randoms * times,
            products: self.products + other.products * times,
            tests: self.tests + other.tests * times,
        }
    }

    /// What a node sends to make them, in lots that are planned for so many dealers.
    fn sent(self, committee: Committee, dealers: usize) -> f64 {
        let spares = spare_peers(committee);
        let half_way = dealers.midpoint(committee.quorum());
        let [n, t, dealers, spares, half_way] =
            [committee.n, committee.t(), dealers, spares, half_way].map(|count| count as f64);
        let checked = self.products * CHECKED;
        // Extraction makes `dealers − t` sharings of each one that is dealt, and t+1 parties get a seed for that.
        let randoms = (self.randoms + checked) * (n - t - 2.0).max(0.0) / (dealers - t);
        // The kings share t zeros for each product of a slice, which must suffice if some dealers are missing.
        // 2t parties get a seed for those.
        let zeros = self.products * t / half_way * (n - 2.0 * t - 1.0) / (dealers - t);
        let answers = self.products * (2.0 * t + spares) / n;
        let published = self.products * (n - 1.0) / n;
        let opened = (checked + self.tests) * relayed(committee);
        (randoms + zeros + answers + published + opened) * (1.0 + SPARE_ITEMS)
    }
}

impl Plan {
    /// What a node sends if so many flags are 1 in each screen, in the order in which [`Plan::explain`] lists
    /// them. A screen that has no count here has all its flags 1.
    pub fn sent_with_flags(&self, ones: &[usize]) -> u64 {
        let mut counts = BTreeMap::from_iter(self.screens().map(|id| (id, self.nodes()[id].len)));
        counts.values_mut().zip(ones).for_each(|(count, &ones)| *count = ones.min(*count));
        self.sent_under(|screen| counts[&screen])
    }

    fn sent_under(&self, ones: impl Fn(NodeId) -> usize + Copy) -> u64 {
        let n = self.banks() as u64;
        // A head start is made whether its screen calls for it or not.
        let (ahead, mut stock) = (self.stock_ahead(), self.cost_under(ones).demand);
        for (item, count) in ahead.iter() {
            stock.add(item, count.saturating_sub(stock.get(item)));
        }
        let dealt = self.input_bytes() as f64 + self.sent_for_stock(&stock);
        let rest = self.sent_to_open(ones) + self.sent_for_outsiders();
        let payload = dealt * FOR_STRAGGLERS + rest as f64;
        n * SENT_FOR_EACH_BANK + self.sent_whole_under(ones) + (payload * ON_THE_WIRE) as u64
    }

    fn sent_for_stock(&self, stock: &Demand) -> f64 {
        let committee = self.committee();
        let all = Ingredients::of_all(stock);
        let is_one_round = self.is_cold() && !self.has_screens() && all.randoms <= ONE_ROUND as f64;
        all.sent(
            committee,
            if is_one_round { committee.quorum() } else { usual_dealers(committee) },
        )
    }

    /// For each screen, what each flag that is 1 adds beyond the screen's head start.
    pub(crate) fn sent_for_each_flag(&self) -> BTreeMap<NodeId, u64> {
        let committee = self.committee();
        let mut sent = BTreeMap::new();
        for gate in self.gates() {
            let Some(screen) = gate.screen else { continue };
            let items = gate.prices.iter().flat_map(|price| &price.items);
            let items = items.map(|(&item, &count)| (item, count as u64)).collect();
            let stock = Ingredients::of_all(&items).sent(committee, usual_dealers(committee));
            let opened: usize = gate.prices.iter().map(|price| price.opened_bytes).sum();
            let each = (stock * FOR_STRAGGLERS + opened as f64 * relayed(committee)) * ON_THE_WIRE;
            *sent.entry(screen).or_default() +=
                each as u64 * gate.len_under(self.nodes(), |_| 1) as u64;
        }
        sent
    }

    /// What a node sends in the evaluation, but for whole steps.
    fn sent_to_open(&self, ones: impl Fn(NodeId) -> usize) -> u64 {
        let n = self.banks() as u64;
        let t = self.committee().t() as u64;
        let of_layer = |bytes: u64| match bytes * n <= Footprint::DIRECT {
            true => bytes * (n - 1),
            false => 2 * with_copies(t, bytes / (t + 1)),
        };
        self.layers_bytes(ones).map(|bytes| of_layer(bytes) + n * SENT_FOR_EACH_STEP).sum()
    }

    /// The part of the [footprint](Plan::footprint)'s bytes that saves hops, by taking steps whole. A node
    /// does without it where links are thin, or delays short.
    pub fn sent_whole(&self) -> u64 {
        self.sent_whole_under(|screen| self.nodes()[screen].len)
    }

    fn sent_whole_under(&self, ones: impl Fn(NodeId) -> usize) -> u64 {
        let committee = self.committee();
        let relayed =
            self.layers_bytes(ones).filter(|bytes| bytes * committee.n as u64 > Footprint::DIRECT);
        let of_layer = |bytes: u64| {
            let share = whole::whole_share(committee, bytes as usize) as u64;
            with_copies(committee.t() as u64, bytes) * share / whole::ALL as u64
        };
        // Urgent messages have more parity than others.
        relayed.map(of_layer).sum::<u64>() * 6 / 5
    }

    /// The bytes that each layer opens, if `ones` counts the flags that are 1 in each screen.
    pub(crate) fn layers_bytes(&self, ones: impl Fn(NodeId) -> usize) -> impl Iterator<Item = u64> {
        let mut opened = BTreeMap::<usize, u64>::new();
        for gate in self.gates() {
            let len = gate.len_under(self.nodes(), &ones);
            for (layer, price) in (gate.layer..).zip(&gate.prices) {
                *opened.entry(layer).or_default() += (price.opened_bytes * len) as u64;
            }
        }
        opened.into_values()
    }
}

/// The dealers that a lot is planned for, if none has been missing.
fn usual_dealers(committee: Committee) -> usize {
    committee.n - committee.n / SPARE_DEALER_ONE_IN
}

fn spare_peers(committee: Committee) -> usize {
    committee.t().div_ceil(SPARE_PEER_ONE_IN)
}

/// What a node sends for each byte of a long opening. It takes two hops, in rows of one part in t+1.
fn relayed(committee: Committee) -> f64 {
    2.0 * (committee.t() + spare_peers(committee)) as f64 / (committee.t() + 1) as f64
}

/// So many bytes, from each of t senders and their spares.
fn with_copies(t: u64, bytes: u64) -> u64 {
    bytes * (t + (SPARE_BYTES / bytes.max(1)).max(whole::SPARES as u64).min(t))
}
