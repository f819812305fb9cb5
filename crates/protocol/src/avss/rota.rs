//! The order in which a member checks filers' books when it has more than one turn takes.
//!
//! A book is proven once a quorum has checked its slips, and a slip is most of what a book costs. If all
//! went by age, all n would check every one. So each book has t *reserves*, who put it off. In a rush it is
//! mostly proven before they get to it. If members fail, its reserves step in one after another. A member
//! that keeps up puts nothing off, so this costs a thin crowd no time.

use super::Slot;
use crate::ledger::Session;
use tidewater_base::{Committee, Party};

/// Books get this part of a turn's checks. A fold's every hop waits for a turn.
pub(super) const TURNS: usize = 4;
/// The first reserve puts a book behind about as many later ones as a rush brings in a trip through the log.
const FIRST_LAG: u64 = 256;
/// Each further reserve puts it behind so many more.
const FURTHER_LAG: u64 = 16;

/// A live book's place in this member's order.
pub(super) fn place(committee: Committee, me: Party, session: &Session, slot: Slot) -> u64 {
    let Slot::Book(id) = slot else { return 0 };
    let is_proven = session.avss.dealings.get(&id).is_none_or(|dealing| dealing.proven);
    id.0 + if is_proven { 0 } else { lag(committee, me, id.0) }
}

fn lag(committee: Committee, me: Party, id: u64) -> u64 {
    // Fibonacci hashing, as ids may come in any stride.
    let turn = (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
    let reserve = ((me + turn) % committee.n).checked_sub(committee.quorum());
    reserve.map_or(0, |nth| FIRST_LAG + FURTHER_LAG * nth as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quorum_puts_no_book_off_and_each_member_puts_off_about_a_third() {
        for (n, stride) in [(4, 2), (16, 1), (100, 1), (100, 100)] {
            let committee = Committee { n };
            let ids = (0..3000).map(|nth| nth * stride);
            for id in ids.clone() {
                let prompt = (0..n).filter(|me| lag(committee, *me, id) == 0).count();
                assert_eq!(prompt, committee.quorum());
            }
            for me in 0..n {
                let put_off = ids.clone().filter(|id| lag(committee, me, *id) > 0).count();
                assert!(put_off.abs_diff(3000 * committee.t() / n) < 100, "{put_off} among {n}");
            }
        }
    }
}
