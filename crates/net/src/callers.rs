//! Decides which calls to answer, before anyone has proved who they are.
//!
//! Anyone who knows a roster's fingerprint can begin a handshake. So once many are under way, a
//! caller must prove its address, and each address gets only a few. Strangers are then turned away
//! before members are, so a flood at both ends of a link cannot keep it down.
//!
//! Once four handshakes for each member are under way, a caller must prove its address, and each
//! address gets four. Beyond sixteen for each member, only the members' own addresses are answered.

use crate::udp::is_made_up;
use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
};

/// Handshakes for each member beyond which callers must prove their address.
const BUSY: usize = 4;
/// The same, beyond which only members' addresses are answered.
const FULL: usize = 16;
/// Handshakes at once from one stranger's address, and for each member at an address.
const PER_ADDRESS: usize = 4;

#[derive(Debug, PartialEq)]
pub(crate) enum CallAnswer {
    Accept,
    /// The caller must first prove its address.
    Retry,
    Ignore,
}

#[derive(Default)]
pub(crate) struct Callers {
    members: usize,
    /// How many members were last dialled at each address.
    known: HashMap<IpAddr, usize>,
    /// Calls that were answered and are not yet links, and those of them from proven addresses.
    open: usize,
    proven: HashMap<IpAddr, usize>,
}

impl Callers {
    /// Counts afresh, from the address of each member where it is known, and from each open call's
    /// address where it was proved.
    pub fn recount(
        &mut self,
        members: impl Iterator<Item = Option<IpAddr>>,
        open: impl Iterator<Item = Option<IpAddr>>,
    ) {
        *self = Self::default();
        for address in members {
            self.members += 1;
            if let Some(ip) = address {
                *self.known.entry(holder(ip)).or_default() += 1;
            }
        }
        open.for_each(|proven| self.count(proven));
    }

    /// Answers a call, and counts it if it is accepted.
    pub fn answer(&mut self, ip: IpAddr, proven: bool) -> CallAnswer {
        if self.open >= BUSY * self.members {
            let members = self.known.get(&holder(ip)).copied().unwrap_or(is_made_up(ip).into());
            let calls = self.proven.get(&holder(ip)).copied().unwrap_or(0);
            // Members may share an address, and a stranger's counts as one member's.
            let has_had_its_share = calls >= PER_ADDRESS * members.max(1);
            let is_shut_out = members == 0 && self.open >= FULL * self.members;
            if has_had_its_share || is_shut_out {
                return CallAnswer::Ignore;
            } else if !proven {
                return CallAnswer::Retry;
            }
        }
        self.count(proven.then_some(ip));
        CallAnswer::Accept
    }

    fn count(&mut self, proven: Option<IpAddr>) {
        self.open += 1;
        if let Some(ip) = proven {
            *self.proven.entry(holder(ip)).or_default() += 1;
        }
    }
}

/// One host commonly has a whole /64 of IPv6 addresses. A made-up address is one member's.
pub(crate) fn holder(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        ip if is_made_up(ip) => ip,
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const N: usize = 10;

    fn member(party: usize) -> IpAddr {
        [192, 0, 2, party as u8].into()
    }

    fn callers() -> Callers {
        let mut callers = Callers::default();
        callers.recount((0..N).map(|party| Some(member(party))), std::iter::empty());
        callers
    }

    fn accepted(callers: &mut Callers, calls: impl Iterator<Item = (IpAddr, bool)>) -> usize {
        calls.filter(|&(ip, proven)| callers.answer(ip, proven) == CallAnswer::Accept).count()
    }

    #[test]
    fn strangers_at_many_addresses_do_not_shut_out_a_member() {
        let mut callers = callers();
        let flood = (0..10_000u32).map(|i| ((0x0a00_0000 + i).to_be_bytes().into(), true));
        assert_eq!(accepted(&mut callers, flood), FULL * N);
        assert_eq!(callers.answer(member(3), false), CallAnswer::Retry);
        assert_eq!(callers.answer(member(3), true), CallAnswer::Accept);
    }

    #[test]
    fn calls_forged_in_a_members_name_do_not_use_up_its_share() {
        let mut callers = callers();
        assert_eq!(accepted(&mut callers, (0..1000).map(|_| (member(3), false))), BUSY * N);
        assert_eq!(accepted(&mut callers, (0..1000).map(|_| (member(3), true))), PER_ADDRESS);
        assert_eq!(callers.answer(member(4), true), CallAnswer::Accept);
    }

    #[test]
    fn one_host_does_not_shut_out_a_member_at_an_unknown_address() {
        let mut callers = callers();
        let flood = (0..1000).map(|i| ([0x2001, 0xdb8, 0, 0, 0, 0, 0, i].into(), true));
        assert_eq!(accepted(&mut callers, flood), BUSY * N);
        assert_eq!(callers.answer([198, 51, 100, 1].into(), true), CallAnswer::Accept);
    }
}
