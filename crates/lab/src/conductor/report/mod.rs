//! `report.json`.

mod filers;
mod phases;
mod summary;
mod timeline;

pub(super) use phases::spans;
pub(super) use timeline::Timeline;

use super::barriers::Tonight;
use crate::{
    board::{NightFacts, Time, Timetable, seconds},
    child::Harm,
    fault::Fault,
    run::Run,
    scenario::Outage,
    usage::Usage,
    workload::Contribution,
};
use anyhow::{Context, Result};
use filers::{BookCost, FilerFigures};
use phases::{PhaseReport, phases};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};
use tidewater_base::Party;
use tidewater_program::Status;
use tidewater_protocol::Offence;
use timeline::{LabWaits, Milestone, milestones};

/// The version of the report's format.
const FORMAT: u32 = 1;

/// A whole run. The last night's figures are repeated at the top of the file.
#[derive(Serialize)]
pub(crate) struct Report {
    format: u32,
    pub exact: bool,
    pub error: Option<String>,
    banks: usize,
    filers: usize,
    hosts: usize,
    seed: u64,
    scenario: Option<String>,
    cold: bool,
    timed: bool,
    multiplications: u64,
    multiplications_by_kind: Multiplications,
    layers: u64,
    pub founding_s: f64,
    #[serde(flatten)]
    last: Option<Figures>,
    /// A job's first night is slower. This is absent if it was the only one.
    first_night_after_cutoff_s: Option<f64>,
    pub faults: Vec<Struck<Fault>>,
    outages: Vec<Struck<Outage>>,
    pub nights: Vec<NightReport>,
    /// The session that read what they kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query: Option<NightReport>,
}

#[derive(Serialize)]
struct Multiplications {
    /// The multiplications in the stock, by the kind of item, but for bundles.
    #[serde(flatten)]
    stock: BTreeMap<&'static str, u64>,
    /// Products that share masks.
    bundled: u64,
    /// Products that the banks work out themselves and prove, all banks together.
    proved: u64,
}

/// A fault or an outage, and what came of it.
#[derive(Serialize)]
pub(crate) struct Struck<T> {
    #[serde(flatten)]
    pub planned: T,
    pub fired: bool,
    /// When it began, from the opening of its night.
    at_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detected: Option<bool>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    offences: BTreeSet<Offence>,
}

impl<T: Clone> Struck<T> {
    fn new(planned: &T, detected: Option<bool>) -> Self {
        Self {
            planned: planned.clone(),
            fired: false,
            at_s: None,
            detected,
            offences: BTreeSet::new(),
        }
    }
}

#[derive(Serialize)]
pub(crate) struct NightReport {
    night: usize,
    #[serde(flatten)]
    pub figures: Figures,
    #[serde(skip)]
    opened: Time,
    /// The number of nodes whose results were found exact.
    pub nodes_checked: usize,
    counted: usize,
    absent: Vec<Party>,
    timeline: Timeline,
    nodes: Vec<NodeReport>,
}

/// Maxima and means over the measured nodes.
#[derive(Clone, Serialize)]
pub(crate) struct Figures {
    pub total_s: f64,
    pub after_cutoff_s: f64,
    /// The same for the honest banks whose links a fault has slowed.
    slow_after_cutoff_s: Option<f64>,
    receipt_s_p50: f64,
    receipt_s_max: f64,
    /// The honest banks whose books did not count, although no fault killed them or made them late.
    honest_left_out: Vec<Party>,
    pub filers_counted: usize,
    filers_struck: usize,
    filers_exposed: usize,
    honest_filers_struck_or_exposed: usize,
    #[serde(flatten)]
    filers: FilerFigures,
    #[serde(flatten)]
    book: Option<BookCost>,
    /// When the filers' arrivals began, if packets were dealt ahead.
    rush_at_s: Option<f64>,
    stock_full_s: Option<f64>,
    /// The part of `total_s` for which the lab held back the cut-off.
    lab_wait_s: f64,
    lab_waits: LabWaits,
    /// These two are over the honest banks that a fault struck.
    faulted_receipt_s_max: Option<f64>,
    restart_to_result_s_max: Option<f64>,
    milestones: Vec<Milestone>,
    phases: Vec<PhaseReport>,
    nodes_measured: usize,
    bytes_sent_mean: u64,
    bytes_sent_max: u64,
    cpu_s_mean: f64,
    cpu_s_by_thread_mean: BTreeMap<String, f64>,
    kernel_s_by_thread_mean: BTreeMap<String, f64>,
    packets_lost_percent: Option<f64>,
    packets_lost_after_20_s_percent: Option<f64>,
    peak_memory_bytes_max: u64,
    peak_disk_bytes_max: u64,
    peak_memory_bytes_estimated: u64,
    peak_disk_bytes_estimated: u64,
}

#[derive(Serialize)]
struct NodeReport {
    bank: Party,
    receipt_s: Option<f64>,
    stock_full_s: Option<f64>,
    delivered_s: Option<f64>,
    restart_to_result_s: Option<f64>,
    bytes_sent: u64,
    cpu_s: f64,
    peak_memory_bytes: u64,
    peak_disk_bytes: u64,
}

impl NodeReport {
    fn new(tonight: &Tonight, bank: Party, night: &NightFacts, opened: Time) -> Self {
        // A bank that is back before there is a result waits for the night, and not for its restart.
        let first =
            tonight.honest().filter_map(|(_, it)| it.delivered_at).min().unwrap_or_default();
        let closing = night.closing.clone().unwrap_or_default();
        let waits = night
            .filings
            .iter()
            .filter_map(|filing| Some(seconds(filing.submitted_at, filing.receipt?.0)));
        Self {
            bank,
            receipt_s: waits.reduce(f64::max),
            stock_full_s: night.stocked_at.map(|at| seconds(opened, at)),
            delivered_s: night.delivered_at.map(|at| seconds(opened, at)),
            restart_to_result_s: (night.restarted_at.zip(night.delivered_at))
                .filter(|(restarted, delivered)| restarted < delivered)
                .map(|(restarted, delivered)| {
                    seconds(first.clamp(restarted, delivered), delivered)
                }),
            bytes_sent: closing.bytes_sent,
            cpu_s: round(closing.usage.cpu_s),
            peak_memory_bytes: closing.usage.peak_memory_bytes,
            peak_disk_bytes: closing.usage.peak_disk_bytes,
        }
    }
}

fn round(seconds: f64) -> f64 {
    (seconds * 1e3).round() / 1e3
}

impl Figures {
    fn new(tonight: &Tonight, timetable: &Timetable) -> Self {
        let [opened, cutoff] =
            [timetable.opens_at, timetable.cutoff_at].map(Option::unwrap_or_default);
        let measured = tonight.measured();
        let nodes: Vec<_> = measured
            .iter()
            .map(|(bank, night)| NodeReport::new(tonight, *bank, night, opened))
            .collect();
        let count = nodes.len().max(1);
        let latest = |time: fn(&NodeReport) -> Option<f64>| {
            nodes.iter().filter_map(time).fold(0.0, f64::max)
        };
        let most = |size: fn(&NodeReport) -> u64| nodes.iter().map(size).max().unwrap_or(0);
        let usages =
            || measured.iter().filter_map(|(_, night)| Some(&night.closing.as_ref()?.usage));
        let by_thread = |times: fn(&Usage) -> &BTreeMap<String, f64>| {
            let mut means = BTreeMap::new();
            for (name, seconds) in usages().flat_map(times) {
                *means.entry(name.clone()).or_default() += seconds / count as f64;
            }
            means.into_iter().map(|(name, seconds)| (name, round(seconds))).collect()
        };
        let [packets_lost_percent, packets_lost_after_20_s_percent] = [0, 1].map(|span| {
            let traffic = || usages().map(|usage| usage.traffic[span]);
            let packets: u64 = traffic().map(|it| it.packets).sum();
            let dropped: u64 = traffic().map(|it| it.dropped).sum();
            (packets > 0).then(|| round(100.0 * dropped as f64 / packets as f64))
        });
        let faulted = |time: fn(NodeReport) -> Option<f64>| {
            let scenario = &tonight.run.scenario;
            let struck =
                tonight.honest().filter(|(bank, _)| !scenario.is_steady(*bank, tonight.index));
            struck
                .filter_map(|(bank, night)| time(NodeReport::new(tonight, bank, night, opened)))
                .reduce(f64::max)
        };
        let slowed = tonight
            .honest()
            .filter(|(bank, _)| tonight.run.scenario.is_slowed(*bank, tonight.index));
        let last_slowed = slowed.filter_map(|(_, night)| night.delivered_at).max();
        let lab_waits = LabWaits::new(tonight, timetable);
        let readings = Vec::from_iter(measured.iter().filter_map(|it| it.1.readings.as_ref()));
        let mut receipts = Vec::from_iter(nodes.iter().filter_map(|node| node.receipt_s));
        receipts.sort_by(f64::total_cmp);
        let total_s = latest(|node| node.delivered_s);
        Self {
            total_s,
            after_cutoff_s: round(total_s - seconds(opened, cutoff)),
            slow_after_cutoff_s: last_slowed.map(|at| seconds(cutoff, at)),
            receipt_s_p50: receipts.get(receipts.len() / 2).copied().unwrap_or_default(),
            receipt_s_max: latest(|node| node.receipt_s),
            honest_left_out: Vec::new(),
            filers_counted: 0,
            filers_struck: tonight.harmed(Harm::Struck).len(),
            filers_exposed: tonight.harmed(Harm::Exposed).len(),
            honest_filers_struck_or_exposed: tonight.wronged_filers().len(),
            filers: FilerFigures::new(&Vec::from_iter(tonight.banks().map(|it| &it.1.filers))),
            book: BookCost::new(&readings, tonight.run.seats()),
            rush_at_s: timetable.rush_at.map(|at| seconds(opened, at)),
            stock_full_s: (!tonight.run.cold).then(|| latest(|node| node.stock_full_s)),
            lab_wait_s: round(lab_waits.total_s()),
            lab_waits,
            faulted_receipt_s_max: faulted(|node| node.receipt_s),
            restart_to_result_s_max: faulted(|node| node.restart_to_result_s),
            milestones: milestones(tonight, opened, cutoff),
            phases: phases(tonight, timetable),
            nodes_measured: nodes.len(),
            bytes_sent_mean: nodes.iter().map(|node| node.bytes_sent).sum::<u64>() / count as u64,
            bytes_sent_max: most(|node| node.bytes_sent),
            cpu_s_mean: round(nodes.iter().map(|node| node.cpu_s).sum::<f64>() / count as f64),
            cpu_s_by_thread_mean: by_thread(|usage| &usage.cpu_s_by_thread),
            kernel_s_by_thread_mean: by_thread(|usage| &usage.kernel_s_by_thread),
            packets_lost_percent,
            packets_lost_after_20_s_percent,
            peak_memory_bytes_max: most(|node| node.peak_memory_bytes),
            peak_disk_bytes_max: most(|node| node.peak_disk_bytes),
            peak_memory_bytes_estimated: tonight.run.estimate.memory,
            peak_disk_bytes_estimated: tonight.run.estimate.disk,
        }
    }
}

impl NightReport {
    pub(super) fn new(tonight: &Tonight, timetable: &Timetable, timeline: Timeline) -> Self {
        let opened = timetable.opens_at.unwrap_or_default();
        Self {
            night: tonight.index,
            figures: Figures::new(tonight, timetable),
            opened,
            nodes_checked: 0,
            counted: 0,
            absent: Vec::new(),
            timeline,
            nodes: tonight
                .banks()
                .map(|(bank, night)| NodeReport::new(tonight, bank, night, opened))
                .collect(),
        }
    }

    /// Records that the night passed its check.
    pub(super) fn judged(&mut self, tonight: &Tonight, parts: &[Contribution], nodes: usize) {
        let with = |status| (0..parts.len()).filter(move |bank| parts[*bank].status() == status);
        self.nodes_checked = nodes;
        self.counted = with(Status::Counted).count();
        self.absent = with(Status::Absent).collect();
        let Tonight { run: Run { scenario, .. }, index, .. } = tonight;
        let was_due = |bank: &Party| {
            scenario.must_deliver(*bank, *index) && scenario.lateness(*bank, *index).is_none()
        };
        self.figures.honest_left_out = with(Status::Absent).filter(was_due).collect();
    }
}

impl Report {
    pub(super) fn new(run: &Run, scenario: Option<String>, hosts: usize) -> Self {
        let cost = &run.cost;
        let banks = run.committee().n;
        let mut stock = cost.multiplications_by_kind();
        let bundled = stock.remove("bundles").unwrap_or(0);
        let proved = cost.proved * banks as u64;
        Self {
            format: FORMAT,
            exact: false,
            error: None,
            banks,
            filers: run.seats(),
            hosts,
            seed: run.seed,
            scenario,
            cold: run.cold,
            timed: run.timed,
            multiplications: cost.multiplications() + proved,
            multiplications_by_kind: Multiplications { stock, bundled, proved },
            layers: run.workload.layers(),
            founding_s: 0.0,
            last: None,
            first_night_after_cutoff_s: None,
            faults: run
                .scenario
                .faults
                .iter()
                .map(|fault| Struck::new(fault, fault.is_lie().then_some(false)))
                .collect(),
            outages: run.scenario.outages.iter().map(|outage| Struck::new(outage, None)).collect(),
            nights: Vec::new(),
            query: None,
        }
    }

    pub(super) fn add(&mut self, tonight: &Tonight, night: NightReport) {
        for (id, at) in tonight.banks().flat_map(|(_, night)| &night.fired) {
            let at_s = seconds(night.opened, *at);
            if let Some(fault) = self.faults.get_mut(*id) {
                fault.fired = true;
                fault.at_s = Some(at_s);
            } else if let Some(outage) = self.outages.get_mut(*id - self.faults.len()) {
                outage.fired = true;
                outage.at_s = Some(outage.at_s.map_or(at_s, |other| other.min(at_s)));
            }
        }
        for lie in self.faults.iter_mut().filter(|fault| fault.planned.is_lie()) {
            let bank = lie.planned.bank;
            // A lie that was switched on but never told has not fired.
            lie.fired = tonight.facts[&bank].lied;
            lie.detected = Some(lie.detected == Some(true) || tonight.has_caught(bank));
            let accusations = tonight.honest().flat_map(|(_, night)| &night.accused);
            lie.offences
                .extend(accusations.filter(|(liar, _)| *liar == bank).map(|(_, offence)| *offence));
        }
        match tonight.run.query(tonight.index) {
            Some(_) => self.query = Some(night),
            None => self.nights.push(night),
        }
        self.repeat_last();
    }

    pub(super) fn repeat_last(&mut self) {
        self.last = self.nights.last().map(|night| night.figures.clone());
        if let [first, _, ..] = &self.nights[..] {
            self.first_night_after_cutoff_s = Some(first.figures.after_cutoff_s);
        }
    }

    pub(super) fn save(&self, out: &Path) -> Result<()> {
        let path = out.join("report.json");
        fs::write(&path, serde_json::to_string_pretty(self)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
