//! All that later sessions and their approvers need to know of a night that keeps.

use super::binding::own_labels;
use crate::reviews::{GROUP_REVIEWED, REVIEWED};
use crate::{Declarations, Job, KeptDeclaration, MEMBER_AXES, Plan};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_algebra::ring::{self, Extent, Modulus};
use tidewater_base::Digest;

/// What a night keeps. It is fixed when the night opens, and is read without the compiler that made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// For how long.
    pub seconds: u64,
    /// The members, by position.
    pub banks: Vec<String>,
    /// In the order of the source.
    pub arrays: Vec<KeptArray>,
    /// The night's job, with no parameters but those that say what was reviewed.
    pub job: Job,
}

/// One kept array.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptArray {
    /// Its name.
    pub name: String,
    /// The array's axes with their lengths, outermost first.
    pub axes: Vec<(String, usize)>,
    /// The number of decimal places.
    pub scale: u32,
    /// The ends of its proven range, in units of the last place.
    pub range: [i128; 2],
    /// The precision of its shares.
    pub digits: usize,
    /// Whose figures it comes from, as [`Origin::bits`](crate::origin::Origin::bits) gives it.
    pub(crate) origin: u8,
}

impl KeptArray {
    /// The size of its shares.
    pub fn extent(&self) -> Extent {
        let len = self.axes.iter().map(|axis| axis.1).product();
        Extent { modulus: Modulus::ring(self.digits), len }
    }

    /// The first of its axes that a program declares with another length, as the end of a sentence. Such an axis
    /// has no labels, so nothing says which of the positions the program means.
    fn other_length(&self, declared: &Declarations) -> Option<String> {
        self.axes.iter().find_map(|(name, kept_len)| {
            let len = declared.axes.iter().find(|axis| axis.name == *name)?.len?;
            (len != *kept_len)
                .then(|| format!("has {kept_len} positions on `{name}`, and the program has {len}"))
        })
    }
}

impl std::fmt::Display for KeptArray {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let axes = Vec::from_iter(self.axes.iter().map(|axis| &*axis.0)).join(", ");
        let axes = if axes.is_empty() { axes } else { format!("[{axes}]") };
        match self.scale {
            0 => write!(f, "{}{axes}: integer", self.name),
            scale => write!(f, "{}{axes}: decimal({scale})", self.name),
        }
    }
}

impl Description {
    /// What the ledger and a reading job name it by.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 kept night", self)
    }

    /// The column of each array.
    pub fn extents(&self) -> Vec<Extent> {
        self.arrays.iter().map(KeptArray::extent).collect()
    }

    /// The bytes in those.
    pub fn bytes(&self) -> usize {
        ring::bytes(&self.extents())
    }

    /// The labels of an axis. One that has only a length has none.
    pub fn labels(&self, axis: &str) -> Option<&[String]> {
        match MEMBER_AXES.contains(&axis) {
            true => Some(&self.banks),
            false => self.job.axes.get(axis).map(Vec::as_slice),
        }
    }

    /// The currency of its amounts, if it names one.
    pub fn currency(&self) -> Option<String> {
        crate::declarations(&self.job.source).ok()?.currency
    }

    /// Whether a job would read a cell or group that a publisher has made, and too few banks have reviewed.
    /// A cell that the job's own tables list is none of the publisher's making.
    pub fn has_unreviewed_for(&self, job: &Job, declared: &Declarations) -> bool {
        let unreviewed = |axis, flags| {
            let labels = self.labels(axis).filter(|_| declared.is_read_along(axis));
            let all =
                labels.into_iter().flatten().zip(self.job.params.get(flags).into_iter().flatten());
            BTreeSet::from_iter(all.filter(|(_, flag)| **flag == 0).map(|(label, _)| label))
        };
        let (cells, groups) = (unreviewed("cell", REVIEWED), unreviewed("group", GROUP_REVIEWED));
        let lists_one = |own: &[String]| own.iter().any(|group| groups.contains(group));
        (!cells.is_empty() && own_labels(job, "cell").is_none())
            || (!groups.is_empty() && own_labels(job, "group").is_none_or(lists_one))
    }

    /// Why a program cannot read this night, as the end of a sentence.
    pub fn fault_for(&self, declared: &Declarations) -> Option<String> {
        let own = self.currency();
        if let Some((own, other)) = own.zip(declared.currency.clone()).filter(|(a, b)| a != b) {
            return Some(format!("has amounts in {own}, and the program in {other}"));
        }
        declared.kept.iter().find_map(|wanted| match self.find(wanted, declared) {
            Ok(at) => self.arrays[at].other_length(declared),
            Err(fault) => Some(fault),
        })
    }

    /// Which of the arrays a `kept` line means.
    pub(super) fn find(
        &self,
        wanted: &KeptDeclaration,
        all: &Declarations,
    ) -> Result<usize, String> {
        let name = &wanted.array.name;
        let Some(at) = self.arrays.iter().position(|array| array.name == *name) else {
            let names = Vec::from_iter(self.arrays.iter().map(|array| &*array.name));
            return Err(format!("keeps no `{name}`, but only {}", names.join(", ")));
        };
        let KeptArray { axes, scale, .. } = &self.arrays[at];
        let own = Vec::from_iter(axes.iter().map(|axis| &*axis.0));
        if BTreeSet::from_iter(wanted.axes()) != own.iter().copied().collect()
            || wanted.array.scale != *scale
        {
            let axes = own.join(", ");
            return Err(format!(
                "keeps `{name}` with the axes [{axes}] and {scale} decimal places"
            ));
        }
        // Positions must never be taken for labels, as a catalogue's order means nothing.
        let has_length = |name: &str| all.axes.iter().any(|it| it.name == name && it.len.is_some());
        match own.into_iter().find(|axis| has_length(axis) == self.labels(axis).is_some()) {
            Some(axis) if has_length(axis) => {
                Err(format!("has labels on `{axis}`: give it no length"))
            }
            Some(axis) => Err(format!("has no labels on `{axis}`: give it a length")),
            None => Ok(at),
        }
    }
}

impl Plan {
    /// The column of each array that it keeps.
    pub fn keeps(&self) -> Vec<Extent> {
        self.circuit().keeps.iter().map(|keep| keep.extent).collect()
    }

    /// What it keeps among these members, if anything.
    pub fn description(&self, banks: &[String]) -> Option<Description> {
        let (declared, own) = (self.declarations(), self.job());
        let seconds = declared.keep_seconds?;
        let arrays = declared.keeps.iter().zip(&self.circuit().keeps).map(|(array, keep)| {
            let axis = |name: &String| (name.clone(), self.axis_len(name).unwrap_or_default());
            KeptArray {
                name: array.name.clone(),
                axes: array.axes.iter().map(axis).collect(),
                scale: array.scale,
                range: [keep.range.low, keep.range.high],
                digits: keep.extent.modulus.digits(),
                origin: keep.origin.bits(),
            }
        });
        let mut job = Job::clone(own);
        job.params.retain(|name, _| [REVIEWED, GROUP_REVIEWED].contains(&&**name));
        for twin in &declared.axes {
            let labels = twin.like.as_ref().and_then(|like| job.axes.get(like)).cloned();
            job.axes.extend(labels.map(|labels| (twin.name.clone(), labels)));
        }
        Some(Description { seconds, banks: banks.into(), arrays: arrays.collect(), job })
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Description>("kept-description"));
