//! What a run has to put up with: slow links, faults and outages.

mod builtin;
mod validate;

pub(crate) use builtin::wan;

use crate::fault::{Cue, Fault, Kind};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::{fs, time::Duration};
use tidewater_base::{Committee, Party};
use tidewater_lies::How;
use tidewater_program::Cost;

/// A scenario file. Every key is optional, and unknown keys are ignored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Scenario {
    /// The largest IP packet. Without it, the nodes discover it.
    pub mtu: Option<u16>,
    pub banks: Vec<Link>,
    pub faults: Vec<Fault>,
    pub outages: Vec<Outage>,
    pub filers: Vec<OddFiler>,
    /// The filers begin only once the stock is full, when nothing else moves the log.
    pub filers_after_stock: bool,
    /// Each filer knows every bank's listener, and not only those of its own host.
    pub filers_roam: bool,
}

/// What sets one filer apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OddFiler {
    pub name: String,
    pub how: Option<Oddity>,
    /// The amount by which a book that is out of range passes the bound.
    pub over_by: Option<String>,
    pub arrives_s: Option<f64>,
    pub mbit_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Oddity {
    OutOfRange,
    InconsistentDealing,
    OtherBook,
    BadSlips,
    Absent,
}

/// One bank's host, and what happens to the packets that it sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Link {
    pub bank: Party,
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub packet_jitter_ms: f64,
    pub loss_percent: f64,
    /// The chance that a packet starts a run of `burst_packets` losses on its link.
    pub burst_percent: f64,
    pub burst_packets: u32,
    pub mbit_s: Option<f64>,
    /// The rate of what it receives.
    pub down_mbit_s: Option<f64>,
    /// Whether the bank's node is configured with `mbit_s`, and need not learn it.
    pub told: bool,
    pub path: Path,
    /// The share of the time for which its node's process is stopped, from its approval on. That is no fault.
    pub stalled_percent: f64,
}

/// How a bank's node reaches its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Path {
    /// The node has UDP.
    #[default]
    Udp,
    /// The node has a door, and no UDP.
    Tcp,
    /// The node only dials out, through a proxy.
    Proxy,
    /// The node only dials its gateway.
    Gateway,
}

/// Several banks are cut off at once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Outage {
    pub banks: Vec<Party>,
    #[serde(flatten)]
    pub cue: Cue,
    pub down_s: f64,
}

impl Default for Outage {
    fn default() -> Self {
        Self { banks: Vec::new(), cue: Cue::default(), down_s: 1.0 }
    }
}

/// The size of a run, which the built-in scenarios are fitted to.
#[derive(Clone)]
pub(crate) struct Extent {
    pub committee: Committee,
    pub cost: Cost,
    pub nights: usize,
    pub seed: u64,
}

impl Scenario {
    /// Whether some links cannot be UDP, at either end's node or gateway.
    pub fn has_tunnels(&self) -> bool {
        self.banks.iter().any(|link| matches!(link.path, Path::Tcp | Path::Proxy))
    }

    /// The built-in scenario of this name, or else the one in this file.
    pub fn load(name: &str, extent: &Extent) -> Result<Self> {
        if let Some(scenario) = builtin::named(name, extent) {
            return Ok(scenario);
        }
        let text = fs::read(name).with_context(|| {
            format!(
                "the scenario {name} is no readable file, and none of {}",
                builtin::NAMES.join(", ")
            )
        })?;
        Self::parse(&text, extent).with_context(|| format!("scenario {name}"))
    }

    /// Moves the faults of a built-in scenario of one night to the last, which the report gives.
    pub(crate) fn strike_last_if_named(&mut self, name: &str, nights: usize) {
        if builtin::NAMES.contains(&name) && self.faults.iter().all(|fault| fault.cue.night == 0) {
            self.faults.iter_mut().for_each(|fault| fault.cue.night = nights - 1);
        }
    }

    fn parse(text: &[u8], extent: &Extent) -> Result<Self> {
        let scenario: Self = serde_json::from_slice(text)?;
        scenario.validate(extent)?;
        Ok(scenario)
    }

    /// What happens to a bank's packets before any fault.
    pub fn link(&self, bank: Party) -> Link {
        self.banks
            .iter()
            .rfind(|link| link.bank == bank)
            .copied()
            .unwrap_or(Link { bank, ..Link::default() })
    }

    /// One bank's faults, each with its place in the list.
    pub fn faults_of(&self, bank: Party) -> impl Iterator<Item = (usize, &Fault)> {
        self.faults.iter().enumerate().filter(move |(_, fault)| fault.bank == bank)
    }

    /// How the bank lies, if it ever does.
    pub fn lie(&self, bank: Party) -> Option<How> {
        self.faults_of(bank).find_map(|(_, fault)| fault.kind.lie())
    }

    /// The fault that makes the bank file late in this night.
    pub fn lateness(&self, bank: Party, night: usize) -> Option<(usize, &Fault)> {
        self.faults_of(bank).find(|(_, fault)| fault.kind == Kind::Late && fault.cue.night == night)
    }

    /// Whether a fault or an outage ever changes what happens to the bank's packets.
    pub fn may_impair(&self, bank: Party) -> bool {
        self.is_slowed(bank, usize::MAX)
            || self.outages.iter().any(|outage| outage.banks.contains(&bank))
    }

    /// Whether a fault has narrowed or lengthened the bank's link by the end of this night.
    pub fn is_slowed(&self, bank: Party, night: usize) -> bool {
        let narrows = |fault: &Fault| matches!(fault.kind, Kind::Slow(slow) if slow.narrows_link());
        self.faults_of(bank).any(|(_, fault)| fault.cue.night <= night && narrows(fault))
    }

    /// Whether the bank has told no lie by the end of this night.
    pub fn is_honest(&self, bank: Party, night: usize) -> bool {
        !self.faults_of(bank).any(|(_, fault)| fault.is_lie() && fault.cue.night <= night)
    }

    /// Whether the bank is honest and alive at the end of this night, and so must hold its result.
    pub fn must_deliver(&self, bank: Party, night: usize) -> bool {
        let crashes = |fault: &Fault| fault.kind == Kind::Crashed && fault.cue.night <= night;
        self.is_honest(bank, night) && !self.faults_of(bank).any(|(_, fault)| crashes(fault))
    }

    /// Whether no fault or outage touches the bank in this night.
    pub fn is_steady(&self, bank: Party, night: usize) -> bool {
        let touches =
            |fault: &Fault| fault.cue.night == night || fault.cue.night < night && fault.lasts();
        !self.faults_of(bank).any(|(_, fault)| touches(fault))
            && !self
                .outages
                .iter()
                .any(|outage| outage.cue.night == night && outage.banks.contains(&bank))
    }

    /// The longest that a fault or outage may keep everything still.
    pub fn longest_wait(&self) -> Duration {
        let faults = self.faults.iter().map(|fault| fault.cue.after_s + fault.kind.down_s());
        let outages = self.outages.iter().map(|outage| outage.cue.after_s + outage.down_s);
        Duration::from_secs_f64(faults.chain(outages).fold(0.0, f64::max))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fault::{Restart, When};

    fn extent(n: usize) -> Extent {
        Extent {
            committee: Committee { n },
            cost: Cost { layers: 40, ..Cost::default() },
            nights: 3,
            seed: 1,
        }
    }

    #[test]
    fn keys_are_optional_and_unknown_ones_ignored() {
        let text = br#"{"note": 1, "banks": [{"bank": 2, "delay_ms": 120, "colour": "red"}],
            "faults": [{"bank": 3, "kind": "restarted", "when": "evaluation", "after_s": 2, "down_s": 10, "x": 1},
                       {"bank": 1, "kind": "crashed", "down_s": 1}],
            "outages": [{"banks": [1, 2], "when": "cutoff", "down_s": 60}]}"#;
        let scenario = Scenario::parse(text, &extent(4)).unwrap();
        assert_eq!((scenario.link(2).delay_ms, scenario.link(0).delay_ms), (120.0, 0.0));
        assert_eq!(
            scenario.faults[0].kind,
            Kind::Restarted(Restart { down_s: 10.0, ..Restart::default() })
        );
        assert_eq!(
            (scenario.faults[0].cue.when, scenario.faults[1].cue.when),
            (When::Evaluation, When::Start)
        );
        assert_eq!(scenario.longest_wait(), Duration::from_secs(60));
    }

    #[test]
    fn nonsense_is_refused_by_name() {
        for (text, cause) in [
            (r#"{"faults": [{"bank": 4, "kind": "crashed"}]}"#, "no bank 4"),
            (r#"{"faults": [{"kind": "sleepy"}]}"#, "sleepy"),
            (r#"{"faults": [{"kind": "slow"}]}"#, "needs pause_s"),
            (r#"{"faults": [{"kind": "lying", "how": "fibs"}]}"#, "wrong-openings"),
            (r#"{"outages": [{"down_s": -1}]}"#, "down_s"),
            (r#"{"filers": [{"name": "f", "arrives_s": -1}]}"#, "arrives_s"),
            (r#"{"filers": [{"name": "f", "over_by": "0.01"}]}"#, "out-of-range"),
            (r#"{"filers": [{"name": "f", "how": "out-of-range", "over_by": "0"}]}"#, "over_by"),
            (r#"{"banks": [{"loss_percent": 101}]}"#, "loss_percent"),
            (r#"{"banks": [{"burst_percent": 1}]}"#, "burst_packets"),
            (r#"{"banks": [{"stalled_percent": 100}]}"#, "stalled_percent"),
        ] {
            let error = Scenario::parse(text.as_bytes(), &extent(4)).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn a_crisis_of_100_banks_has_eight_thin_banks_and_three_near_faults_at_the_cutoff() {
        let faults = Scenario::load("wan-crisis", &extent(100)).unwrap().faults;
        let thin = faults.iter().filter_map(|fault| match fault.kind {
            Kind::Slow(slow) if slow.mbit_s == Some(20.0) => Some(slow.extra_delay_ms),
            _ => None,
        });
        let thin: Vec<_> = thin.collect();
        assert_eq!((thin.len(), thin[0], thin[7]), (8, 500.0, 2500.0));
        let struck = faults.iter().filter(|fault| fault.cue.when == When::Cutoff);
        let struck: Vec<_> = struck.filter(|it| !matches!(it.kind, Kind::Restarted(_))).collect();
        let kinds: Vec<_> = struck.iter().map(|fault| fault.kind).collect();
        let forks = Kind::Lying { how: tidewater_lies::How::Equivocate };
        assert_eq!(kinds, [forks, Kind::Crashed, Kind::Crashed]);
        assert!(struck.iter().all(|fault| fault.bank < 67));
    }

    #[test]
    fn built_in_scenarios_fit_any_size() {
        for n in [4, 5, 7, 16, 100, 256] {
            for name in builtin::NAMES {
                Scenario::load(name, &extent(n)).unwrap().validate(&extent(n)).unwrap();
            }
            for name in ["faulty", "thin", "crisis", "crashed", "killed", "liars"] {
                let name = &format!("wan-{name}");
                let scenario = Scenario::load(name, &extent(n)).unwrap();
                assert_eq!(
                    (0..n).filter(|bank| !scenario.is_steady(*bank, 0)).count(),
                    (n - 1) / 3
                );
                assert_eq!(
                    (scenario.link(0).delay_ms, scenario.link(n - 1).delay_ms),
                    (50.0, 400.0)
                );
            }
        }
    }
}
