//! What an exposure takes from a dealing's holders, whether the dealing is short or long.

use crate::{
    avss::{Topic, holdings::Holdings},
    context::cx::Cx,
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_algebra::ring::{Joined, point};
use tidewater_base::{Party, codec};
use tidewater_sharing::{
    dealing::{Header, Key, Reveal},
    decode::interpolate,
};

/// Room for a revealed key and its proof.
const REVEAL_BYTES: usize = 256;

/// This party's row, from the first t+1 holders'.
pub(super) fn at_own_point(cx: &Cx, rows: &BTreeMap<Party, Joined>) -> Option<Joined> {
    let basis = rows.iter().take(cx.committee.t() + 1);
    let (points, rows): (Vec<_>, Vec<_>) = basis.map(|(holder, row)| (point(*holder), row)).unzip();
    interpolate(&points, &rows, &[point(cx.me)]).pop()
}

/// Keeps asking everyone to expose its shares of a dealing. For each holder whose answer has just come and
/// proves its key, it returns that key, the Δ or list that came with it, and the dealing's header.
pub(super) fn gather_keys(
    cx: &mut Cx,
    session: &Session,
    holdings: &Holdings,
    dealing: &Dealing,
) -> Vec<(Party, Key, Bytes, Arc<Header>)> {
    let shape = session.shape_of(dealing);
    let max_len = REVEAL_BYTES + shape.first_answer_len(cx.committee);
    let answers = cx.gather_in(session, Topic::Exposure(dealing.id), cx.committee.all(), max_len);
    if answers.is_empty() {
        return Vec::new();
    }
    let Some(header) = holdings.headers.get(cx.disk, dealing.id) else { return Vec::new() };
    let (header, roster) = (Arc::new(header), &cx.identity.roster);
    let proven = |(holder, bytes): (Party, Bytes)| {
        let (reveal, rest) = codec::decode_prefix::<Reveal>(&bytes)?;
        let key = Key::from_reveal(roster, &shape, &header, holder, &reveal)?;
        Some((holder, key, bytes.slice_ref(rest), header.clone()))
    };
    answers.into_par_iter().filter_map(proven).collect()
}
