//! The filers' keys that a publisher has listed, and that no night can have until banks review them.

use crate::{
    api::Problem,
    hub::{Hub, NodeView},
    schedule::{build, register, standing_terms},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, PublicKey};
use tidewater_program::Job;
use tidewater_tables::Register;

/// A series' standing terms, its newest tables, and the published and reviewed ones in force.
type Sources = (Digest, Digest, Option<[Digest; 2]>);

/// The unreviewed keys of each series, under what they were worked out from. Tables are long, so each is read once.
#[derive(Clone, Default)]
pub(super) struct Unreviewed(BTreeMap<Sources, Arc<BTreeSet<PublicKey>>>);

impl Unreviewed {
    pub fn has(&self, key: &PublicKey) -> bool {
        self.0.values().any(|keys| keys.contains(key))
    }

    /// The same, as the series stand now. Tables that have yet to arrive are looked for again next time.
    pub fn renewed(&self, hub: &Hub, view: &NodeView) -> Self {
        let sources = view.engine.series.all.values().filter_map(|series| {
            let in_force = series.version.as_ref().map(|version| version.tables());
            let newest = series.newest()?.tables;
            (in_force != Some([newest; 2])).then_some((series.terms.digest, newest, in_force))
        });
        let with_keys = |sources| {
            let keys = match self.0.get(&sources) {
                Some(known) => known.clone(),
                None => match find(hub, sources) {
                    Err(problem) if problem.code == crate::api::Code::Unavailable => return None,
                    found => found.unwrap_or_default().into(),
                },
            };
            Some((sources, keys))
        };
        Self(sources.filter_map(with_keys).collect())
    }
}

fn find(hub: &Hub, (terms, newest, in_force): Sources) -> Result<BTreeSet<PublicKey>, Problem> {
    let keys = |job: &Job| BTreeSet::from_iter(Register::of(job).0.iter().map(|filer| filer.key));
    let listed = keys(&register(hub, newest)?);
    let Some(in_force) = in_force.filter(|_| !listed.is_empty()) else { return Ok(listed) };
    Ok(&listed - &keys(&*build(hub, &standing_terms(hub, terms)?, in_force)?))
}
