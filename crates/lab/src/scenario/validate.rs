//! Refuses a scenario that names no bank of the run, or whose figures are out of range.

use super::{Extent, Oddity, Path, Scenario};
use crate::{
    cleartext::cents,
    fault::{Cue, Kind},
};
use anyhow::{Context, Result, bail, ensure};

/// No wait or delay in a scenario is longer than a day.
const LONGEST_S: f64 = 86_400.0;

impl Scenario {
    pub(super) fn validate(&self, extent: &Extent) -> Result<()> {
        let n = extent.committee.n;
        let named = (self.banks.iter().map(|link| link.bank))
            .chain(self.faults.iter().map(|fault| fault.bank))
            .chain(self.outages.iter().flat_map(|outage| outage.banks.iter().copied()));
        if let Some(bank) = named.max().filter(|bank| *bank >= n) {
            bail!("there is no bank {bank}: the banks are 0 to {}", n - 1);
        }
        ensure!(self.mtu.is_none_or(|mtu| mtu >= 1280), "mtu must be at least 1280");
        ensure!(
            (0..n).any(|bank| self.link(bank).path != Path::Proxy),
            "banks whose path is \"proxy\" meet at another's door, so not all can have that path"
        );
        for link in &self.banks {
            within("delay_ms", link.delay_ms, 0.0, LONGEST_S * 1e3)?;
            within("packet_jitter_ms", link.packet_jitter_ms, 0.0, LONGEST_S * 1e3)?;
            within("jitter_ms", link.jitter_ms, 0.0, LONGEST_S * 1e3)?;
            within("loss_percent", link.loss_percent, 0.0, 100.0)?;
            within("burst_percent", link.burst_percent, 0.0, 100.0)?;
            let has_length = link.burst_percent == 0.0 || link.burst_packets > 0;
            ensure!(has_length, "burst_percent needs burst_packets, the length of each run");
            if link.stalled_percent != 0.0 {
                within("stalled_percent", link.stalled_percent, 0.1, 99.0)?;
            }
            rate(link.mbit_s)?;
            rate(link.down_mbit_s)?;
        }
        for fault in &self.faults {
            fault.cue.validate(extent)?;
            fault.kind.validate()?;
            let lies = self.faults_of(fault.bank).filter(|(_, fault)| fault.is_lie()).count();
            ensure!(lies <= 1, "bank {} has {lies} lies, and can tell only one", fault.bank);
        }
        for outage in &self.outages {
            outage.cue.validate(extent)?;
            within("down_s", outage.down_s, 0.0, LONGEST_S)?;
        }
        for filer in &self.filers {
            within("arrives_s", filer.arrives_s.unwrap_or(0.0), 0.0, LONGEST_S)?;
            rate(filer.mbit_s)?;
            if let Some(amount) = &filer.over_by {
                ensure!(filer.how == Some(Oddity::OutOfRange), "over_by needs out-of-range");
                within("over_by", cents(amount).context("over_by")? as f64 / 100.0, 0.01, 1e12)?;
            }
        }
        Ok(())
    }
}

impl Kind {
    fn validate(&self) -> Result<()> {
        match self {
            Self::Crashed | Self::Late | Self::Lying { .. } => Ok(()),
            Self::CutOff { .. } | Self::BackedUp => {
                bail!("a fault's kind is crashed, restarted, slow, late or lying")
            }
            Self::Restarted(restart) => {
                within("times", restart.times.into(), 1.0, 1000.0)?;
                within("down_s", restart.down_s, 0.0, LONGEST_S)
            }
            Self::Slow(slowness) => {
                within("pause_s", slowness.pause_s, 0.0, LONGEST_S)?;
                within("extra_delay_ms", slowness.extra_delay_ms, 0.0, LONGEST_S * 1e3)?;
                ensure!(
                    slowness.pause_s > 0.0 || slowness.narrows_link(),
                    "a slow bank needs pause_s, extra_delay_ms or mbit_s"
                );
                rate(slowness.mbit_s)
            }
        }
    }
}

impl Cue {
    fn validate(&self, extent: &Extent) -> Result<()> {
        within("night", self.night as f64, 0.0, (extent.nights - 1) as f64)?;
        within("after_s", self.after_s, 0.0, LONGEST_S)
    }
}

fn rate(mbit_s: Option<f64>) -> Result<()> {
    mbit_s.map_or(Ok(()), |mbit_s| within("mbit_s", mbit_s, 1.0, 1e6))
}

fn within(key: &str, value: f64, least: f64, most: f64) -> Result<()> {
    ensure!((least..=most).contains(&value), "{key} must be from {least} to {most}, not {value}");
    Ok(())
}
