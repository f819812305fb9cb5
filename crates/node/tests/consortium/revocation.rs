//! A token that is revoked does nothing more, even by a request that it has begun.

use crate::{harness::*, retries::Held};
use tidewater_base::Revision;
use tidewater_node::api::*;

fn new_token(bank: &Bank, revision: u64, right: Right) -> String {
    let owner = bank.client().with_revision(Revision::new(revision).unwrap());
    owner.new_token(&Grant { name: "job".into(), rights: [right].into() }).unwrap().token
}

#[test]
fn a_request_that_began_before_the_revocation_changes_nothing() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let client = bank.client();
    client.approve(&clearing("night", CATALOGUE)).unwrap();

    let target = "POST /v1/sessions/night/submissions";
    let held = Held::begin(bank, &new_token(bank, 1, Right::File), target, "", "cell,amount\n");
    client.revoke_token("job").unwrap();
    held.ends_with(401, "unauthorized");
    assert_eq!(client.submissions("night").unwrap(), []);
    // The revocation ends it, so the two lines come in either order.
    let lines = client.audit(2).unwrap();
    assert!(lines.iter().any(|line| (line.who.as_deref(), line.status) == (Some("job"), 401)));

    let request = serde_json::to_string(&clearing("other", CATALOGUE)).unwrap();
    let held =
        Held::begin(bank, &new_token(bank, 2, Right::Approve), "POST /v1/sessions", "", &request);
    new_token(bank, 3, Right::Read);
    held.ends_with(401, "unauthorized");
    assert_eq!(code(client.session("other")), Code::NotFound);

    let owner = bank.folder.token().unwrap();
    let held = Held::begin(bank, &owner, "POST /v1/sessions", "", &request);
    std::fs::write(bank.folder.path().join("token"), "0".repeat(owner.len())).unwrap();
    held.ends_with(401, "unauthorized");
    assert_eq!(code(client.session("other")), Code::NotFound);
}

#[test]
fn a_wait_that_began_before_the_revocation_gets_no_answer() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let held =
        Held::begin(bank, &new_token(bank, 1, Right::Read), "GET /v1/results?wait_s=50", "", " ");
    bank.client().revoke_token("job").unwrap();
    consortium.night(&clearing("night", CATALOGUE), "acme-fx,1\n");
    held.ends_with(401, "unauthorized");
}
