//! A member's signed bulletin as a listener passes it on, edited.

#![no_main]

use libfuzzer_sys::fuzz_target;
use std::sync::LazyLock;
use tidewater_api::filing::{Bulletin, SeriesDay, SignedBulletin};
use tidewater_base::Identity;
use tidewater_fuzz::{PARTIES, Script};

static SIGNED: LazyLock<(Identity, SignedBulletin)> = LazyLock::new(|| {
    let member = Identity::for_tests(PARTIES, 0).remove(0);
    let day = SeriesDay {
        date: "2030-01-31".into(),
        starts_unix_s: 7,
        ends_unix_s: 86_407,
        nights: vec!["2030-01-31".into()],
    };
    let bulletin = Bulletin {
        bank: member.roster.cards()[0].name.clone(),
        issued_unix_ms: 9000,
        listener: Some("https://filers.example:443".into()),
        series: [(Bulletin::mark("nightly"), vec![day])].into(),
    };
    let signed = bulletin.sign(&member.secrets);
    (member, signed)
});

fuzz_target!(|data: &[u8]| {
    let (member, signed) = &*SIGNED;
    let edited = Script(data).edit(&serde_json::to_vec(signed).unwrap());
    let Ok(heard) = serde_json::from_slice::<SignedBulletin>(&edited) else { return };
    assert!(heard.verified(&member.roster).is_none_or(|believed| believed == signed.bulletin));
});
