//! A publisher's tables, against reviewed ones. No reviewed group may show a total of other cells.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidewater_program::library::{Disclosure, clearing};
use tidewater_protocol::series::{Document, Publishing, StandingTerms, split};

fuzz_target!(|input: (&[u8], Vec<(u8, u8, i128)>)| {
    let labels = |all: &[u8]| Vec::from_iter(all.iter().map(u8::to_string));
    let job = |rows: &[(u8, u8, i128)]| {
        let cells = labels(&Vec::from_iter(rows.iter().map(|row| row.0)));
        let (group_of, limits) = rows.iter().map(|row| (u32::from(row.1 % 5), row.2)).unzip();
        clearing(Disclosure::Groups, cells, labels(&[0, 1, 2, 3]), group_of, limits)
    };
    let (program, reviewed) = split(&job(&[(0, 0, 5), (1, 1, 5), (2, 1, 5)]));
    let allow = ["limits", "cells", "filers"].map(String::from).into();
    let publishing =
        Publishing { name: "".into(), key: None, allow, max_change_percent: 10, max_holidays: 0 };
    let (prefix, publishing) = ("n".into(), Some(publishing));
    let terms = StandingTerms { prefix, job: program.into(), cold: false, publishing };
    let published = Document(input.0.to_vec().into()).tables();
    let published = published.unwrap_or_else(|_| split(&job(&input.1)).1);
    if let Ok(built) = terms.build(&published, &reviewed) {
        let (kept, added) = built.maps["group_of"].split_at(3);
        assert_eq!((&built.axes["cell"][..3], kept), (&reviewed.axes["cell"][..], &[0, 1, 1][..]));
        assert!(added.iter().all(|group| built.params["group_reviewed"][*group as usize] == 0));
    }
});
