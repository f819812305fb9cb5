//! Puts kept nights on a plan's wires, by their labels.

use super::{BOUNDS, CONTRIBUTORS, Description, KeptArray, NIGHT_AXIS, Read};
use crate::circuit::{Class, NodeId, Op, Reading};
use crate::wire::{Wire, Wires};
use crate::{KeptDeclaration, MEMBER_AXES, Outcome, Plan, Status};
use std::{collections::HashMap, sync::Arc};
use tidewater_algebra::ring::{self, Column};

/// A status is written as its place in this list.
const STATUSES: [Status; 3] = [Status::Absent, Status::Counted, Status::OutOfRange];

/// A kept night, as one party has it.
#[derive(Clone)]
pub struct Night {
    /// What it keeps.
    pub description: Arc<Description>,
    /// One for each of its banks, as it was certified.
    pub statuses: Vec<Status>,
    /// The shares of each array.
    pub columns: Vec<Column>,
}

impl Night {
    /// A night with plain values for shares, if they are as described.
    pub fn in_clear(
        description: Description,
        statuses: Vec<Status>,
        values: &[Vec<i128>],
    ) -> Option<Self> {
        let column = |(array, values): (&KeptArray, &Vec<i128>)| {
            let len = array.axes.iter().try_fold(1, |len: usize, (axis, own)| {
                let is_labelled = description.labels(axis).is_none_or(|it| it.len() == *own);
                len.checked_mul(*own).filter(|_| is_labelled && *own > 0)
            });
            let fits = len == Some(values.len())
                && (1..=ring::MAX_DIGITS).contains(&array.digits)
                && values.iter().all(|it| (array.range[0]..=array.range[1]).contains(it));
            fits.then(|| Column::from_i128s(array.extent().modulus, values))
        };
        let columns = description.arrays.iter().zip(values).map(column).collect::<Option<_>>()?;
        (values.len() == description.arrays.len() && statuses.len() == description.banks.len())
            .then(|| Self { description: description.into(), statuses, columns })
    }

    /// The values of the night's arrays, in the clear.
    pub fn values(&self) -> Vec<Vec<i128>> {
        self.columns.iter().map(crate::outcome::plain).collect()
    }
}

/// Each bank's status in each night that a session read. A missing night leaves all without one.
pub fn contributors(outcome: &Outcome) -> Option<Vec<Option<Status>>> {
    let output = outcome.outputs.iter().find(|output| output.name == CONTRIBUTORS)?;
    let status = |code: &Option<i128>| STATUSES.get(usize::try_from((*code)?).ok()?).copied();
    Some(output.values.iter().map(status).collect())
}

/// The wire of each node that reads the nights. Values in the clear need `all_digits`, where shares have only
/// those that their uses need.
pub(crate) fn given(
    plan: &Plan,
    banks: &[String],
    nights: &[Option<Night>],
    all_digits: bool,
) -> Vec<Wire<'static>> {
    let Some(nights) = whole(plan, nights) else {
        return plan.readings().map(|id| constant(plan, id, plan.nodes()[id].len)).collect();
    };
    assert_eq!(banks.len(), plan.banks(), "not one name for each bank");
    let statuses = Vec::from_iter(nights.iter().flat_map(|night| {
        let places = places(banks, &night.description.banks).into_iter();
        places.map(|place| place.map_or(Status::Absent, |at| night.statuses[at]))
    }));
    let is_counted = |status: &Status| *status == Status::Counted;
    let code = |status| STATUSES.iter().take_while(|it| *it != status).count() as i128;
    let in_all = |bank| statuses.iter().skip(bank).step_by(banks.len()).all(is_counted).into();
    let wire = |id: NodeId| {
        let node = &plan.nodes()[id];
        let Op::Read(reading) = node.op else { unreachable!("it reads") };
        Wire::Clear(match reading {
            Reading::Present => vec![1],
            Reading::Statuses => statuses.iter().map(code).collect(),
            Reading::WasCounted => statuses.iter().map(|it| is_counted(it).into()).collect(),
            Reading::CountedInAll => (0..banks.len()).map(in_all).collect(),
            Reading::Array { number, digits } => {
                let modulus =
                    if all_digits { node.modulus.with_digits(digits) } else { node.modulus };
                let mut all = Column::zeros(modulus, node.len);
                let wanted = &plan.declarations().kept[number];
                for (position, night) in nights.iter().enumerate() {
                    let at = night.description.find(wanted, plan.declarations()).expect("it fits");
                    if night.description.arrays[at].digits == digits {
                        let (from, to) =
                            moves(plan, banks, wanted, position, &night.description, at);
                        let own = night.columns[at].view().cut(modulus).gather(&from);
                        all.add(&own.view().scatter(&to, node.len));
                    }
                }
                return Wire::Column(all);
            }
        })
    };
    plan.readings().map(wire).collect()
}

/// The nights, if each is there and is as the job says. So false terms give blanks, and no false range.
fn whole<'a>(plan: &Plan, nights: &'a [Option<Night>]) -> Option<Vec<&'a Night>> {
    let nights: Vec<&Night> = nights.iter().map(Option::as_ref).collect::<Option<_>>()?;
    let (declared, mut bounds) = (plan.declarations(), Vec::new());
    for wanted in &declared.kept {
        for Night { description, columns, .. } in &nights {
            assert_eq!(ring::extents(columns), description.extents(), "not that night's shares");
            bounds.extend(description.arrays[description.find(wanted, declared).ok()?].bounds());
        }
    }
    let is_named = !nights.is_empty()
        && Read::all_of(plan.job()).iter().all(|read| read.description.is_some());
    (is_named && plan.job().params.get(BOUNDS) == Some(&bounds)).then_some(nights)
}

/// Where each of these labels is among the others.
fn places(labels: &[String], among: &[String]) -> Vec<Option<usize>> {
    if labels == among {
        return (0..labels.len()).map(Some).collect();
    }
    let among: HashMap<&String, usize> = among.iter().zip(0..).collect();
    labels.iter().map(|label| among.get(label).copied()).collect()
}

/// The entries of a night's array that the program has labels for, and where each of them goes.
fn moves(
    plan: &Plan,
    banks: &[String],
    wanted: &KeptDeclaration,
    night: usize,
    description: &Description,
    array: usize,
) -> (Vec<usize>, Vec<u32>) {
    let axes = &description.arrays[array].axes;
    let mut moves = vec![(0, 0)];
    for axis in &wanted.array.axes {
        let len = plan.axis_len(axis).expect("it is declared");
        let offsets: Vec<Option<usize>> = match axes.iter().position(|own| own.0 == *axis) {
            None => {
                assert_eq!(axis, NIGHT_AXIS, "the night has every other axis");
                (0..len).map(|at| (at == night).then_some(0)).collect()
            }
            Some(own) => {
                let stride: usize = axes[own + 1..].iter().map(|inner| inner.1).product();
                let places = match labels(plan, banks, axis).zip(description.labels(axis)) {
                    Some((labels, among)) => places(labels, among),
                    None => (0..len).map(|at| (at < axes[own].1).then_some(at)).collect(),
                };
                places.into_iter().map(|place| Some(place? * stride)).collect()
            }
        };
        let present =
            Vec::from_iter(offsets.into_iter().zip(0..).filter_map(|(it, at)| Some((it?, at))));
        let inward =
            |(from, to)| present.iter().map(move |it| (from + it.0, to * len as u32 + it.1));
        moves = moves.into_iter().flat_map(inward).collect();
    }
    moves.into_iter().unzip()
}

fn labels<'a>(plan: &'a Plan, banks: &'a [String], axis: &str) -> Option<&'a [String]> {
    if MEMBER_AXES.contains(&axis) {
        return Some(banks);
    }
    let declared = plan.declarations().axes.iter().find(|it| it.name == axis)?;
    match &declared.like {
        Some(like) => labels(plan, banks, like),
        None => plan.job().axes.get(axis).map(Vec::as_slice),
    }
}

/// What stands for so many entries of a node that depends on a missing night. It is the same whatever the secrets are, so no
/// opening shows anything. Zeros in the night's place would open `net - before` as the net.
pub(crate) fn blank(plan: &Plan, id: NodeId, wires: &Wires, len: usize) -> Option<Wire<'static>> {
    let nights = plan.circuit().nights.as_ref()?;
    let is_blank = wires[nights.present].clear() == [0] && plan.circuit().from_nights.contains(&id);
    is_blank.then(|| constant(plan, id, len))
}

/// A wire that holds one constant. That is within the node's range, which gates rely on.
fn constant(plan: &Plan, id: NodeId, len: usize) -> Wire<'static> {
    let node = &plan.nodes()[id];
    let value = node.range.map_or(0, |range| 0.max(range.low).min(range.high));
    match node.class {
        Class::Shared => Wire::Column(Column::filled(node.modulus.scalar(value), len)),
        _ => Wire::Clear(vec![value; len]),
    }
}
