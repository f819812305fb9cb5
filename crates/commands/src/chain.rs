//! Checking that certified results follow one another, with none missing or replaced.
//!
//! Each verdict names the one before it, and each change of roster names the old roster's last.

use crate::{
    context::Context,
    failure::Kind,
    result_folder::{CERTIFICATE, EVIDENCE, RECEIPT},
};
use anyhow::{Context as _, Result};
use serde_json::json;
use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};
use tidewater_api::{Epoch, verify_lineage};
use tidewater_base::Digest;
use tidewater_protocol::{Certificate, Statement, Verdict};

/// A result that is valid by itself.
pub struct ChainLink {
    pub path: PathBuf,
    pub certificate: Certificate,
    /// Whether it has an outcome, of which no table was checked.
    pub lacks_tables: bool,
    /// The result's files that nothing vouches for.
    pub unchecked: Vec<String>,
    /// The files that rest on the bank's own signature alone.
    pub vouched: Vec<String>,
}

impl ChainLink {
    fn verdict(&self) -> &Verdict {
        &self.certificate.statement
    }

    fn name(&self) -> String {
        format!("{} ({})", self.verdict().session, self.path.display())
    }
}

/// The results that these paths name. A folder that is no night's own stands for its entries.
pub fn results_under(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut results = Vec::new();
    for path in paths {
        let unreadable = || format!("cannot read {}", path.display());
        if !path.is_dir()
            || is_without_result(path)
            || path.join(EVIDENCE).try_exists().with_context(unreadable)?
            || path.join(CERTIFICATE).try_exists().with_context(unreadable)?
        {
            results.push(path.clone());
            continue;
        }
        for entry in fs::read_dir(path)? {
            results.extend(Some(entry?.path()).filter(|entry| !is_hidden(entry)));
        }
    }
    results.sort();
    Ok(results)
}

/// Whether this is what the daily job leaves of a night without a result: its key, and perhaps a receipt.
/// If that night had a result after all, the links show the gap.
pub fn is_without_result(path: &Path) -> bool {
    let is_left = |entry: io::Result<fs::DirEntry>| {
        entry.is_ok_and(|it| is_hidden(&it.path()) || it.file_name() == RECEIPT)
    };
    fs::read_dir(path).is_ok_and(|mut entries| entries.all(is_left))
}

fn is_hidden(entry: &Path) -> bool {
    entry.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}

/// The rosters, oldest first.
struct RosterChain {
    ids: Vec<Digest>,
    /// What the succession of each but the newest names as its last verdict.
    ends: Vec<Digest>,
}

impl RosterChain {
    fn of(epochs: &[Epoch], links: &[ChainLink]) -> Result<Self> {
        let roster = links[0].certificate.roster;
        if epochs.is_empty() {
            return Ok(Self { ids: vec![roster], ends: Vec::new() });
        }
        let ids = verify_lineage(epochs).map_err(|cause| Kind::Unsound.because(cause))?;
        let successions = epochs[1..].iter().map_while(|epoch| epoch.succession.as_ref());
        Ok(Self { ids, ends: successions.map(|signed| signed.statement.last()).collect() })
    }

    /// Where a result stands: its roster's place, and its own under that roster.
    fn place(&self, link: &ChainLink) -> Result<(usize, u64)> {
        let roster = self.ids.iter().position(|id| *id == link.certificate.roster);
        let unknown = || format!("{} is of another roster; give --history", link.name());
        Ok((roster.ok_or_else(|| Kind::Invalid.because(unknown()))?, link.verdict().sequence))
    }

    /// What is wrong between two results that are next to each other in the order of the seals.
    fn fault(&self, earlier: &ChainLink, later: &ChainLink) -> Result<Option<String>> {
        let (old, last) = self.place(earlier)?;
        let (new, first) = self.place(later)?;
        let between = format!("between {} and {}", earlier.name(), later.name());
        let digest = earlier.verdict().digest();
        if old == new {
            return Ok(match first - last {
                0 => Some(format!(
                    "one place has two results: {} and {}",
                    earlier.name(),
                    later.name()
                )),
                1 if later.verdict().previous == digest => None,
                1 => {
                    Some(format!("{} follows another result than {}", later.name(), earlier.name()))
                }
                2 => Some(format!("1 result is missing {between}")),
                step => Some(format!("{} results are missing {between}", step - 1)),
            });
        }
        // A roster that had no result ends at its own fingerprint.
        let skips_none = (old + 1..new).all(|idle| self.ends.get(idle) == Some(&self.ids[idle]));
        Ok(if self.ends.get(old) != Some(&digest) {
            Some(format!(
                "roster {} did not end with {}: later results are missing, or it is not one that \
                 the next roster took over",
                self.ids[old],
                earlier.name()
            ))
        } else if !skips_none {
            Some(format!("a whole roster's results are missing {between}"))
        } else if first > 0 {
            Some(format!(
                "the first {first} of roster {}'s results are missing {between}",
                self.ids[new]
            ))
        } else {
            None
        })
    }
}

/// Says that these results are an unbroken chain, or names every break.
pub fn check(
    context: &Context,
    epochs: &[Epoch],
    links: Vec<ChainLink>,
    without_result: &[PathBuf],
) -> Result<()> {
    if links.is_empty() {
        return Err(Kind::Invalid.because("those folders hold no result"));
    }
    let lineage = RosterChain::of(epochs, &links)?;
    let files = |names: fn(&ChainLink) -> &[String]| {
        Vec::from_iter(links.iter().flat_map(|it| names(it).iter().map(|name| it.path.join(name))))
    };
    let bare = links.iter().filter(|link| link.lacks_tables).map(|link| link.path.clone());
    let gaps = [
        ("without_tables", "No table was checked for", bare.collect()),
        ("unchecked", "Not checked", files(|link| &link.unchecked)),
        ("vouched", "Only the bank's own node vouches for", files(|link| &link.vouched)),
        ("without_result", "These folders hold no result", without_result.to_vec()),
    ];
    // Several copies of one verdict count once.
    let mut ordered = BTreeMap::new();
    for link in links {
        ordered.insert((lineage.place(&link)?, link.verdict().digest()), link);
    }
    let links: Vec<_> = ordered.into_values().collect();
    let is_surplus = |link: &&ChainLink| lineage.ends.contains(&link.verdict().previous);
    let surplus = |link: &ChainLink| format!("{} came after its roster had ended", link.name());
    let mut faults: Vec<_> = links.iter().filter(is_surplus).map(surplus).collect();
    for [earlier, later] in links.array_windows() {
        faults.extend(lineage.fault(earlier, later)?);
    }
    if !faults.is_empty() {
        return Err(Kind::Unsound.because(format!("the chain is broken: {}", faults.join("; "))));
    }

    let sessions: Vec<_> = links.iter().map(|link| &link.verdict().session).collect();
    let is_abandoned = |link: &&ChainLink| link.verdict().outcome == Verdict::abandoned();
    let abandoned: Vec<_> =
        links.iter().filter(is_abandoned).map(|it| &it.verdict().session).collect();
    let mut text = format!(
        "Valid: an unbroken chain of {}, from {} to {}, with {} abandoned.\nNothing is shown of \
         results before or after those. A cancelled session has no certificate, and leaves no gap.",
        links.len(),
        sessions[0],
        sessions[sessions.len() - 1],
        abandoned.len()
    );
    let mut facts = json!({ "kind": "chain", "sessions": sessions, "abandoned": abandoned });
    for (key, title, paths) in gaps {
        let paths = Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
        if !paths.is_empty() {
            text += &format!("\n{title}: {}.", paths.join(", "));
        }
        facts[key] = json!(paths);
    }
    context.print(&facts, text)
}
