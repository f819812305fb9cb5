//! Releases that agree on a plan's fingerprint must evaluate it alike, or they would put one item of
//! stock on different gates.

use crate::harness::{Setup, job, plan, run};
use tidewater_base::Digest;

#[test]
fn what_is_opened_changes_only_with_the_fingerprint() {
    let source = "axis k = 130
                  input x[k]: integer gross 1000
                  let net = sum(x, bank)
                  let size = sum(abs(x), bank)
                  output big[k]: integer = abs(net) * size > net * net";
    let plan = plan(job(source), 2);
    let books = vec![Some(vec![3; 130]), Some(vec![-5; 130])];
    let opened = run(&plan, &books, &Setup { step_bytes: 16 << 10, ..Setup::default() }).opened;
    let digests = [plan.fingerprint(), Digest::of("test opened", &opened)];
    assert_eq!(
        digests.map(|digest| format!("{digest:?}")),
        ["c526c3df", "dcb60652"],
        "if only the second differs, raise REVISION in plan.rs; then update both"
    );
}
