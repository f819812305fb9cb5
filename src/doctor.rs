//! Looks for what would keep a bank from finishing a night.

pub mod firewall;
mod network;

use crate::{
    context::{Context, aligned, listed, printable},
    failure::Kind,
    progress::{describe_missing, describe_stall, describe_twin},
};
use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
};
use tidewater_net::SocketBuffers;
use tidewater_node::{
    Folder,
    api::{
        ApiCertificate, Contribution, HandoverStage, MissingNight, Peer, Readiness, Status, word,
    },
};

/// Nothing is timed so finely that this much skew does harm.
const TOLERATED_SKEW_MS: u64 = 2000;
/// A night that has no result this long after its cut-off is missing.
const TOLERATED_DELAY_S: u64 = 1800;
/// A certificate with fewer days left draws a warning.
const RENEWAL_DAYS: u64 = 14;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Severity {
    Ok,
    /// Nights finish, but more slowly or less safely than they could.
    Warning,
    Problem,
}

#[derive(Serialize)]
struct Finding {
    level: Severity,
    subject: String,
    message: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

/// Prints every finding, and fails if one is a problem.
pub fn run(context: &Context) -> Result<()> {
    let mut found = Findings::default();
    match found.folder(&context.folder()) {
        Err(error) => found.add(Severity::Problem, "folder", error),
        Ok(()) => match context.ask(|node| node.status()) {
            Err(error) => found.add(Severity::Problem, "node", error),
            // It has no links, log or nights left to judge.
            Ok(status) if status.has_left() => {
                let advice = match status.awaited_rosters.is_empty() && status.damaged.is_empty() {
                    true => "has left the roster; save its results, and stop it",
                    false => {
                        "has left the roster, and still awaits results; keep it running. If none come, give \
                              a member's history to `tidewater roster follow`"
                    }
                };
                found.add(Severity::Warning, "node", advice);
                found.results(&status);
                found.certificates(&status);
            }
            Ok(status) => {
                found.node(&status);
                found.links(&status);
                found.network(&context.folder().config()?, &status);
                found.paths(&status);
                let skews = status.peers.iter().filter_map(|p| Some((&*p.name, p.clock_skew_ms?)));
                found.clocks(&skews.collect::<Vec<_>>());
                found.buffers(&status);
                if let Ok(keys) = context.folder().recovery_keys()
                    && status
                        .recovery_keys
                        .is_some_and(|read| Some(read) != keys.map(|it| it.digest()))
                {
                    let advice = "the node seals to other keys than keys/recovery.pub now has; put that \
                                  file back, or run `tidewater recover --reseal` if it is right";
                    found.add(Severity::Problem, "recovery", advice);
                }
                // Only the owner can list them, and only once the node has caught up.
                let records = match status.stall {
                    None => context.client()?.records().unwrap_or_default(),
                    Some(_) => Vec::new(),
                };
                if let Some(advice) = crate::recover::other_keys(&status, &records) {
                    let is_barred = status.doubts_recovery_key;
                    let level = if is_barred { Severity::Problem } else { Severity::Warning };
                    found.add(level, "recovery", advice);
                }
            }
        },
    }
    let row = |f: &Finding| vec![word(f.level), f.subject.clone(), f.message.clone()];
    let text = aligned(&found.0.iter().map(row).collect::<Vec<_>>());
    context.print(&json!({ "findings": found.0 }), text)?;
    let problems = found.0.into_iter().filter(|finding| finding.level == Severity::Problem);
    let mut subjects: Vec<_> = problems.map(|finding| finding.subject).collect();
    subjects.dedup();
    match subjects.is_empty() {
        true => Ok(()),
        false => {
            Err(Kind::Unsound.because(format!("there are problems with {}", listed(&subjects))))
        }
    }
}

impl Findings {
    fn add(&mut self, level: Severity, subject: &str, message: impl ToString) {
        self.0.push(Finding { level, subject: subject.into(), message: message.to_string() });
    }

    fn folder(&mut self, folder: &Folder) -> Result<()> {
        let config = folder.config()?;
        let identity = folder.identity().or_else(|error| folder.former_identity()?.ok_or(error))?;
        folder.token_if_any()?;
        let bank = &identity.roster.cards()[identity.me].name;
        let roster = identity.roster.id();
        self.add(Severity::Ok, "folder", format!("holds the key of {bank} in roster {roster}"));
        if let Err(error) = tidewater_node::check_tokens(folder) {
            self.add(Severity::Problem, "tokens", format!("no named token works: {error}"));
        }
        let data = folder.data_path();
        if fs::metadata(&data).is_ok_and(|data| data.permissions().mode() & 0o077 != 0) {
            let advice = format!("other users have access to shares; chmod 700 {}", data.display());
            self.add(Severity::Problem, "folder", advice);
        }
        let entries = fs::read_dir(folder.path())?.flatten().map(|entry| entry.path());
        for path in entries.chain([folder.path().to_owned()]) {
            let is_public = |own: fs::Metadata| own.permissions().mode() & 0o002 != 0;
            // The sockets ask for a token, or check the caller's user.
            let is_socket = [folder.socket_path(), folder.admin_socket_path()].contains(&path);
            if !is_socket && fs::metadata(&path).is_ok_and(is_public) {
                let advice = format!("every user can change this; chmod o-w {}", path.display());
                self.add(Severity::Problem, "folder", advice);
            }
        }
        let owner = fs::metadata(folder.path())?.uid();
        let listed = [folder.path(), &folder.keys_path()].map(fs::read_dir).into_iter().flatten();
        for path in listed.flatten().flatten().map(|entry| entry.path()) {
            let is_roots =
                |it: fs::Metadata| it.is_file() && it.uid() == 0 && it.mode() & 0o044 == 0;
            if owner != 0 && fs::metadata(&path).is_ok_and(is_roots) {
                let advice = format!(
                    "the folder's owner cannot read this; chown {owner} {}",
                    path.display()
                );
                self.add(Severity::Warning, "folder", advice);
            }
        }
        let is_member = |name: &&String| identity.roster.cards().iter().any(|c| c.name == **name);
        for name in config.addresses.keys().filter(|name| !is_member(name)) {
            let advice = format!("[addresses] names {name:?}, which is no member, so it is unused");
            self.add(Severity::Warning, "folder", advice);
        }
        if let Err(error) = folder.recovery_keys() {
            self.add(Severity::Problem, "recovery", error);
        }
        if let Some(advice) = folder.recovery_advice()? {
            self.add(Severity::Warning, "recovery", advice);
        }
        if config.plain {
            let advice =
                "is plain HTTP, so any user who takes its port is sent tokens; remove `plain`";
            self.add(Severity::Warning, "api", advice);
        }
        Ok(())
    }

    fn node(&mut self, status: &Status) {
        let (level, state) = match status.readiness {
            Readiness::Outdated => {
                (Severity::Problem, "needs a later release; see `tidewater upgrade status`")
            }
            Readiness::Upgrading => {
                (Severity::Warning, "has made way for the next release's test run")
            }
            Readiness::Founding => {
                (Severity::Problem, "is not founded until a quorum of members has started")
            }
            Readiness::Joining => (Severity::Problem, "waits to hear from a quorum; see the links"),
            Readiness::Active => (Severity::Warning, "runs, and is still fetching what it missed"),
            Readiness::CaughtUp => (Severity::Ok, "runs, and has caught up"),
        };
        self.add(level, "node", state);
        if let Some(cause) = &status.upgrade.unstaged_because {
            self.add(Severity::Warning, "staging", format!("has ended: {cause}"));
        }
        if let Some(said) = &status.upgrade.check_said {
            self.add(Severity::Warning, "staging", format!("its last check said: {said}"));
        }
        for lack in status.lacks.iter().filter(|_| status.readiness == Readiness::Active) {
            self.add(Severity::Warning, "lacks", crate::progress::describe_lack(lack));
        }
        if let Some(stall) = &status.stall {
            self.add(Severity::Problem, "log", describe_stall(stall));
        }
        for session in &status.sessions {
            if let Some(stall) = &session.stall {
                self.add(Severity::Warning, &session.name, describe_stall(stall));
            }
        }
        if let Some((last, own)) = status.last_result.as_ref().zip(status.last_contribution)
            && own != Contribution::Counted
            && !last.abandoned
        {
            self.add(
                Severity::Warning,
                &last.name,
                format!("did not count this bank: {}", word(own)),
            );
        }
        for prefix in &status.lost_orders {
            self.add(Severity::Problem, "schedule", crate::progress::lost_order(prefix));
        }
        for order in &status.orders {
            if let Some(error) = &order.error {
                self.add(
                    Severity::Problem,
                    "schedule",
                    printable(&format!("{}: {error}", order.name)),
                );
            }
            let is_overdue = |night: &&MissingNight| {
                night.cutoff_unix_s + TOLERATED_DELAY_S < status.now_unix_ms / 1000
            };
            if let Some(night) = order.missing.as_ref().filter(is_overdue) {
                let advice = format!("there is no result for {}", describe_missing(night));
                self.add(Severity::Warning, "schedule", advice);
            }
        }
        if status.handover.as_ref().is_some_and(|next| next.stage == HandoverStage::NeedsRoster) {
            let advice = "has been replaced; get the new one and run `tidewater roster approve`";
            self.add(Severity::Problem, "roster", advice);
        }
        if status.handover.as_ref().is_some_and(|next| next.stage == HandoverStage::NeedsConsent) {
            let advice = "the next one would now end kept nights; to agree, repeat `tidewater roster approve` with --forget-kept and a higher --revision";
            self.add(Severity::Problem, "roster", advice);
        }
        if let Some(next) =
            status.handover.as_ref().filter(|it| it.stage == HandoverStage::NeedsRoom)
        {
            let advice = format!(
                "the next one waits for room for the copies of old results at {}; add disk or memory there, or discard old results",
                next.waiting_for.join(", ")
            );
            self.add(Severity::Problem, "roster", advice);
        }
        if let Some(advice) = status.handover.as_ref().and_then(crate::roster::other_times) {
            self.add(Severity::Warning, "roster", advice);
        }
        for warning in &status.awaiting.warnings {
            self.add(Severity::Problem, "proposals", warning);
        }
        self.results(status);
        for liar in &status.liars {
            let proof = format!("has lied: {} ({})", word(liar.offence), liar.evidence);
            self.add(Severity::Warning, &liar.bank, proof);
        }
        self.twin(status);
        self.certificates(status);
        for bank in &status.debtors {
            self.add(Severity::Warning, bank, crate::progress::DEBT);
        }
        for bank in &status.forkers {
            self.add(Severity::Warning, bank, "has signed two blocks for one round of the log");
        }
        for bank in &status.rationed {
            self.add(Severity::Warning, bank, "has nearly used up its ration of bytes in the log");
        }
    }

    fn results(&mut self, status: &Status) {
        if let Some(lost) = crate::progress::lost_results(status) {
            self.add(Severity::Problem, "results", lost);
        }
        for name in &status.damaged {
            let advice = format!("{name} is damaged, and is being fetched again; check the disk");
            self.add(Severity::Warning, "results", advice);
        }
        for name in &status.needs_key {
            let advice = format!("the private tables of {name} need that day's key back in keys/");
            self.add(Severity::Warning, "results", advice);
        }
    }

    fn twin(&mut self, status: &Status) {
        let witnesses = &status.twin_seen_by;
        // The members outside a quorum may all be lying.
        let is_sure = witnesses.len() > status.peers.len() - status.quorum;
        if !witnesses.is_empty() {
            let level = if is_sure { Severity::Problem } else { Severity::Warning };
            let advice = "Stop one of the two. If the other is not yours, rotate the key";
            self.add(level, "key", format!("{}. {advice}", describe_twin(witnesses)));
        }
    }

    fn certificates(&mut self, status: &Status) {
        self.certificate("api", status.api_certificate.as_ref(), status);
        self.certificate("filers", status.filers_certificate.as_ref(), status);
    }

    fn certificate(&mut self, port: &str, certificate: Option<&ApiCertificate>, status: &Status) {
        let Some(certificate) = certificate else { return };
        if let Some(cause) = &certificate.refused {
            self.add(Severity::Problem, port, format!("keeps its earlier certificate: {cause}"));
        }
        let left_s = certificate.expires_unix_s.checked_sub(status.now_unix_ms / 1000);
        match left_s.map(|seconds| seconds / 86_400) {
            None => self.add(Severity::Problem, port, "has a certificate that has expired"),
            Some(days) => {
                let level = if days < RENEWAL_DAYS { Severity::Warning } else { Severity::Ok };
                self.add(level, port, format!("has a certificate for {days} more days"));
            }
        }
    }

    fn links(&mut self, status: &Status) {
        self.outages(status);
        for peer in &status.peers {
            if let Some(release) = peer.release.as_ref().filter(|own| **own != status.release) {
                self.add(
                    Severity::Warning,
                    &peer.name,
                    format!("runs release {release}, not {}", status.release),
                );
            }
        }
        let up = status.peers.iter().filter(|peer| peer.up).count();
        let (level, advice) = match status.margin {
            ..0 => (Severity::Problem, "sessions stall until more are"),
            0 => (Severity::Warning, "one more fault stalls the sessions"),
            1.. => (Severity::Ok, "there is room for a fault"),
        };
        let all = status.peers.len();
        let quorum = status.quorum;
        self.add(level, "quorum", format!("{up} of {all} are linked, {quorum} needed; {advice}"));
    }

    fn paths(&mut self, status: &Status) {
        for (peer, mtu) in status.peers.iter().filter_map(|one| Some((one, one.blocked_mtu?))) {
            let advice = format!(
                "the path to {} drops packets of {mtu} bytes, and so every long message; its MTU \
                 must be at least 1280, and at least any `mtu` in node.toml",
                peer.address
            );
            self.add(Severity::Problem, &peer.name, advice);
        }
        let others: Vec<_> = status.peers.iter().filter(|one| one.name != status.bank).collect();
        let linked = || others.iter().filter(|peer| peer.up);
        let mut name = |level, pair: [&str; 2]| {
            let advice = "cannot reach each other, though others reach both; check their \
                          firewalls, and any `mtu` or [addresses] in node.toml";
            self.add(level, "path", format!("{} {advice}", pair.join(" and ")));
        };
        // Both must say so, so that no member alone can blame another.
        let misses = |one: &Peer, other: &Peer| one.unreached.contains(&other.name);
        for (at, one) in linked().enumerate() {
            for other in linked().skip(at + 1).filter(|it| misses(one, it) && misses(it, one)) {
                name(Severity::Warning, [&one.name, &other.name]);
            }
        }
        for lost in others.iter().filter(|peer| !peer.up && peer.last_error.is_some()) {
            // If most of the others reach it, it runs, and the fault is on our path to it.
            let reaching = linked().filter(|peer| !misses(peer, lost)).count();
            if 2 * reaching > linked().count() {
                name(Severity::Problem, [&status.bank, &lost.name]);
            }
        }
    }

    /// `known` has the peers' names, and how many milliseconds their clocks are ahead.
    fn clocks(&mut self, known: &[(&str, i64)]) {
        let skewed: Vec<_> =
            known.iter().filter(|(_, skew)| skew.unsigned_abs() > TOLERATED_SKEW_MS).collect();
        // If most clocks differ from ours, ours is the odd one. Of just two, either may be.
        if skewed.len() > 1 && 2 * skewed.len() > known.len() {
            let advice = "differs from most of the others; synchronise this host with NTP";
            return self.add(Severity::Problem, "clock", advice);
        }
        for (peer, skew) in &skewed {
            let seconds = skew.unsigned_abs() / 1000;
            let side = if *skew > 0 { "ahead of" } else { "behind" };
            self.add(Severity::Warning, peer, format!("its clock is {seconds} s {side} this one"));
        }
        if skewed.is_empty() && !known.is_empty() {
            self.add(Severity::Ok, "clock", format!("agrees with {} others", known.len()));
        }
    }

    fn buffers(&mut self, status: &Status) {
        let wanted = SocketBuffers::RECOMMENDED as u64;
        let smaller = status.receive_buffer_bytes.min(status.send_buffer_bytes);
        if smaller == 0 {
            // The node has no UDP socket.
            return;
        } else if smaller >= wanted {
            return self.add(Severity::Ok, "socket", format!("buffers of {} KiB", smaller >> 10));
        }
        let advice = format!(
            "buffers of {} KiB will drop packets; run `sysctl -w net.core.rmem_max={wanted} \
             net.core.wmem_max={wanted}` and restart the node",
            smaller >> 10
        );
        self.add(Severity::Warning, "socket", advice);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clock_findings(skews: [i64; 3]) -> Vec<(String, String)> {
        let mut found = Findings::default();
        found.clocks(&["a", "b", "c"].into_iter().zip(skews).collect::<Vec<_>>());
        found.0.into_iter().map(|finding| (word(finding.level), finding.subject)).collect()
    }

    #[test]
    fn the_odd_clock_out_is_blamed() {
        assert_eq!(clock_findings([5, -900, 0]), [("ok".into(), "clock".into())]);
        assert_eq!(clock_findings([5, -9000, 0]), [("warning".into(), "b".into())]);
        assert_eq!(clock_findings([9000, 9100, 8900]), [("problem".into(), "clock".into())]);
    }
}
