//! A report in words, for people.

use super::{Figures, NightReport, PhaseReport, Report};
use crate::{bank_name, brief};
use std::fmt;

impl NightReport {
    pub fn in_brief(&self) -> String {
        let Figures { total_s, after_cutoff_s, .. } = self.figures;
        let [memory, disk] =
            [self.figures.peak_memory_bytes_max, self.figures.peak_disk_bytes_max].map(mib);
        let night = self.night;
        let counted = self.counted;
        format!(
            "night {night}: exact, {counted} counted, {total_s:.2} s, {after_cutoff_s:.2} s after the cut-off, memory {memory}, disk {disk}"
        )
    }
}

impl Report {
    pub fn heading(&self) -> String {
        let Self { banks, multiplications, layers, seed, .. } = self;
        format!("{banks} banks, {multiplications} multiplications in {layers} layers, seed {seed}")
    }
}

fn mib(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}

/// Each phase, what the lab added, and how faulted banks fared.
fn write_times(f: &mut fmt::Formatter<'_>, figures: &Figures) -> fmt::Result {
    writeln!(f, "{}", PhaseReport::HEADING)?;
    figures.phases.iter().try_for_each(|phase| writeln!(f, "{phase}"))?;
    let waited_s = figures.lab_wait_s;
    let waits = &figures.lab_waits;
    if waited_s >= 0.1 {
        writeln!(
            f,
            "lab's waits   {waited_s:.2} s of the total: {:.2} for faulted banks' receipts, {:.2} for liars",
            waits.faulted_banks_s, waits.liars_s
        )?;
    }
    let faulted = [
        figures.faulted_receipt_s_max.map(|time| format!("slowest receipt {time:.2} s")),
        figures
            .restart_to_result_s_max
            .map(|time| format!("{time:.2} s from a restart to the result")),
        figures
            .slow_after_cutoff_s
            .map(|time| format!("the last slow one {time:.2} s after the cut-off")),
    ];
    let faulted: Vec<_> = faulted.into_iter().flatten().collect();
    if faulted.is_empty() { Ok(()) } else { writeln!(f, "faulted banks {}", faulted.join(", ")) }
}

/// The summary of a run that ended well.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(night) = self.nights.last() else { return Ok(()) };
        let figures = &night.figures;
        let multiplications = self.multiplications.max(1) as f64;
        writeln!(f, "{}", self.heading())?;
        let counted = night.counted;
        let absent = night.absent.len();
        writeln!(f, "contributors  {counted} counted, {absent} absent")?;
        let left_out = Vec::from_iter(figures.honest_left_out.iter().copied().map(bank_name));
        if !left_out.is_empty() {
            writeln!(f, "left out      {}, although honest", brief(&left_out))?;
        }
        let filers = &figures.filers;
        let waits =
            [filers.filer_receipt_s_p50, filers.filer_receipt_s_p99, filers.filer_receipt_s_max];
        if let [Some(half), Some(most), Some(all)] = waits
            && let Some((peak, packet)) =
                filers.filers_per_s_peak.zip(filers.filer_packet_bytes_max)
        {
            let (counted, seats, packet) = (figures.filers_counted, self.filers, mib(packet));
            writeln!(
                f,
                "filers        {counted} of {seats} counted, {peak:.1} a second at the peak, packets of {packet}"
            )?;
            writeln!(
                f,
                "              receipts: half in {half:.2} s, 99% in {most:.2} s, all in {all:.2} s"
            )?;
            let steps =
                [("mean", filers.filer_steps_s_mean), ("slowest 1%", filers.filer_steps_s_slowest)];
            for (who, steps) in steps {
                let [find, deal, send, wait] = steps.unwrap_or_default();
                writeln!(
                    f,
                    "              {who}: {find:.2} s to find, {deal:.2} to deal, {send:.2} to upload, {wait:.2} more"
                )?;
            }
            if let Some(book) = &figures.book {
                let (kb, ms) = (book.bytes_sent_per_book / 1000, book.cpu_ms_per_book);
                writeln!(f, "              a book costs a node {kb} kB and {ms:.1} ms")?;
            }
            let Figures { filers_struck, filers_exposed, .. } = figures;
            let honest = figures.honest_filers_struck_or_exposed;
            writeln!(
                f,
                "              {filers_struck} struck, {filers_exposed} exposed, {honest} of them honest"
            )?;
        }
        if !self.faults.is_empty() {
            let fired = self.faults.iter().filter(|fault| fault.fired).count();
            let lies =
                self.faults.iter().filter(|fault| fault.fired && fault.detected.is_some()).count();
            let detected = self.faults.iter().filter(|fault| fault.detected == Some(true)).count();
            writeln!(
                f,
                "faults        {fired} of {} fired; {detected} of {lies} lies detected",
                self.faults.len()
            )?;
        }
        let stock = figures
            .stock_full_s
            .map_or(String::new(), |stock_s| format!(", stock full at {stock_s:.2} s"));
        let Figures { total_s, after_cutoff_s, receipt_s_p50, receipt_s_max, cpu_s_mean, .. } =
            figures;
        let first = self.first_night_after_cutoff_s;
        let first =
            first.map_or(String::new(), |first| format!(" ({first:.2} s in the first night)"));
        writeln!(
            f,
            "time          {total_s:.2} s in all, {after_cutoff_s:.2} s after the cut-off{first}"
        )?;
        writeln!(
            f,
            "              median receipt {receipt_s_p50:.2} s, slowest receipt {receipt_s_max:.2} s{stock}, founding {:.2} s",
            self.founding_s
        )?;
        write_times(f, figures)?;
        let [mean, max] = [figures.bytes_sent_mean, figures.bytes_sent_max].map(mib);
        let bytes_each = figures.bytes_sent_mean as f64 / multiplications;
        writeln!(
            f,
            "sent per node {mean} on average ({bytes_each:.1} B per multiplication), {max} at most"
        )?;
        if let Some(lost) = figures.packets_lost_percent {
            let later = figures.packets_lost_after_20_s_percent;
            let later = later.map_or(String::new(), |lost| format!(", {lost:.1}% after 20 s"));
            writeln!(f, "packets lost  {lost:.1}%{later}")?;
        }
        let threads =
            figures.cpu_s_by_thread_mean.iter().filter(|(_, cpu_s)| **cpu_s >= cpu_s_mean / 50.0);
        let threads: Vec<_> = threads.map(|(name, cpu_s)| format!("{name} {cpu_s:.2}")).collect();
        let us_each = cpu_s_mean * 1e6 / multiplications;
        writeln!(
            f,
            "CPU per node  {cpu_s_mean:.2} s ({us_each:.2} µs per multiplication): {}",
            threads.join(", ")
        )?;
        let [memory, disk] = [figures.peak_memory_bytes_max, figures.peak_disk_bytes_max].map(mib);
        writeln!(f, "peak per node {memory} of memory, {disk} of disk")?;
        let [memory, disk] =
            [figures.peak_memory_bytes_estimated, figures.peak_disk_bytes_estimated].map(mib);
        writeln!(f, "estimated     {memory} of memory, {disk} of disk, if nobody fails")?;
        if let Some(Figures { total_s, bytes_sent_mean, cpu_s_mean, .. }) =
            self.query.as_ref().map(|it| &it.figures)
        {
            let sent = mib(*bytes_sent_mean);
            writeln!(
                f,
                "query         exact, {total_s:.2} s from its approval; per node {sent} sent, {cpu_s_mean:.2} s of CPU"
            )?;
        }
        let nights = if self.nights.len() > 1 {
            format!(" in each of {} nights", self.nights.len())
        } else {
            String::new()
        };
        write!(
            f,
            "exact         all {} honest nodes' results equal the cleartext evaluation{nights}",
            night.nodes_checked
        )
    }
}
