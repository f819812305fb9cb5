//! The shape of the clearing job.

use tidewater_program::Declarations;

/// The places of money.
pub const CENTS: u32 = 2;

/// Whether a program has the clearing job's catalogue and book, so that it has a report.
pub fn is_clearing(declared: &Declarations) -> bool {
    let is = |array: &tidewater_program::ArrayDeclaration, name: &str, axis: &str| {
        array.name == name && array.axes == [axis] && array.scale == CENTS
    };
    let group_limit = declared.params.iter().find(|param| param.name == "group_limit");
    let is_listed = |name| declared.axes.iter().any(|axis| axis.name == name && axis.len.is_none());
    matches!(&declared.inputs[..], [input] if is(&input.array, "amount", "cell"))
        && is_listed("cell")
        && is_listed("group")
        && declared.params.iter().any(|param| is(param, "limit", "cell"))
        && group_limit.is_none_or(|param| is(param, "group_limit", "group"))
        && (declared.maps.iter())
            .any(|map| map.name == "group_of" && map.from == "cell" && map.to == "group")
}

/// Adds up the cells' values by their groups.
pub fn by_group(groups: usize, group_of: &[u32], values: &[i128]) -> Vec<i128> {
    let mut sums = vec![0i128; groups];
    for (group, value) in group_of.iter().zip(values) {
        sums[*group as usize] = sums[*group as usize].saturating_add(*value);
    }
    sums
}
