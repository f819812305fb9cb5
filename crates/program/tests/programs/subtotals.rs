//! A thrifty plan takes the total of the banks' sums from the total of their entries.

use crate::harness::{both_ways, is_accepted, job, plan, shown, thrifty, values};
use tidewater_algebra::ring;
use tidewater_program::{Job, Plan};

const CELLS: usize = 200;
const GROSS: i128 = 1_000_000_000_000;

/// The usual plan and the thrifty one, for cells in groups of two.
fn plans(outputs: &str) -> [Plan; 2] {
    let source = format!(
        "axis cell = {CELLS}  axis group = {}  map group_of: cell -> group
         input amount[cell]: integer gross {GROSS}
         let cell_net = sum(amount, bank)  let position = sum(amount, group_of)
         let net = sum(position, bank)  {outputs}",
        CELLS / 2
    );
    let maps = [("group_of".into(), (0..CELLS as u32).map(|cell| cell / 2).collect())].into();
    let usual = plan(Job { maps, ..job(&source) }, 3);
    [usual.clone(), thrifty(&usual)]
}

/// Another row keeps a book from sharing its figures alone.
const BOTH: &str = "output cells[cell]: integer = cell_net  output nets[group]: integer = net
                    output held[group]: integer = sum(position != 0, bank)";

fn shared(plan: &Plan) -> usize {
    ring::bytes(&plan.shared())
}

fn book(first: [i128; 3]) -> Vec<i128> {
    first.into_iter().chain([0; CELLS - 3]).collect()
}

#[test]
fn a_book_shares_no_row_for_the_groups_nets() {
    let [usual, thrifty] = plans(BOTH);
    assert_eq!(shared(&usual) - shared(&thrifty), CELLS / 2 * 6);
    let books = vec![Some(book([GROSS - 5, 2, -3])), None, Some(book([GROSS, 0, 0]))];
    let outcome = both_ways(&thrifty, &books);
    assert_eq!(values(&outcome, "nets")[..3], shown([2 * GROSS - 3, -3, 0]));
    assert_eq!(outcome, both_ways(&usual, &books));
}

/// No claim on the groups' sums is left here, so their range rests on the proof of the whole gross.
#[test]
fn a_group_over_the_gross_is_still_refused() {
    let [_, thrifty] =
        plans("output cells[cell]: integer = cell_net  output nets[group]: integer = net");
    assert!(is_accepted(&thrifty, book([GROSS - 1, 1, 0])));
    assert!(!is_accepted(&thrifty, book([GROSS, 1, 0])));
}

#[test]
fn the_cells_are_never_shared_more_widely_for_it() {
    let wider = "output cells[cell]: integer = cell_net  output nets[group]: integer = net * net";
    for outputs in ["output nets[group]: integer = net", wider] {
        let [usual, thrifty] = plans(outputs);
        assert_eq!(shared(&usual), shared(&thrifty), "{outputs}");
        both_ways(&thrifty, &vec![Some(book([GROSS, 0, 0])); 3]);
    }
}
