//! What a door, a gateway or a tunnel's other end reads, most of it before it knows the sender.

#![no_main]

use libfuzzer_sys::fuzz_target;
use wire::{
    Answer, Challenge, Hello, Offer, Record, Reply, Role, Share, Signature, SignedShare, Visitor,
};

// The module is private to its crate, and needs nothing else from it.
#[path = "../../crates/net/src/tunnel/wire.rs"]
#[allow(dead_code, reason = "only the reading half is fuzzed")]
mod wire;

fuzz_target!(|data: &[u8]| {
    let _ = (wire::decode::<Challenge>(data), wire::decode::<Reply>(data));
    let _ = wire::decode::<Visitor>(data);
    if let Some(hello) = wire::decode::<Hello>(data) {
        assert!(!hello.is_for(Some("alder"), Challenge([1; 32])));
    }
    if let Some((mut offer, Answer { callee, signature })) = wire::decode::<(Offer, Answer)>(data) {
        // A seed may be truly signed, but not for this name.
        offer.name.push('!');
        let is_signed = |role, signature: &Signature| offer.is_signed(role, &callee, signature);
        assert!(!is_signed(Role::Caller, &signature) && !is_signed(Role::Callee, &signature));
    }
    if let Some((node, signed)) = wire::decode::<([u8; 32], SignedShare)>(data) {
        assert!(signed.proven(&node, Share([1; 32])).is_none());
    }
    let framed: usize = wire::datagrams(data).map(|datagram| 2 + datagram.len()).sum();
    assert!(framed <= data.len());
    for (record, bytes) in wire::records(data) {
        match record {
            Record::Out { run, .. } | Record::In { run, .. } => {
                assert!(run.segment > 0 && bytes.len() == usize::from(run.len));
            }
            Record::Late { .. } | Record::Guests(_) => assert!(bytes.is_empty()),
        }
    }
});
