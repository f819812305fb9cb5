//! Making a token anew.

use crate::desk::Desk;

#[test]
fn a_token_that_cannot_be_saved_does_not_end_the_old_one() {
    let desk = Desk::running();
    desk.ok("-C a token new feed --out tokens/feed");
    for path in ["book.csv/feed", "tokens", "new/", "/dev/full", &"long".repeat(100)] {
        desk.fails(&format!("-C a token new feed --revision 2 --out {path}"), 1, "cannot write");
        desk.ok("-C a --token-file tokens/feed status");
    }
    std::fs::copy(desk.path("tokens/feed"), desk.path("old")).unwrap();
    desk.ok("-C a token new feed --revision 2 --out tokens/feed");
    desk.ok("-C a --token-file tokens/feed status");
    desk.fails("-C a --token-file old status", 4, "Bearer");
    assert_eq!(desk.list("tokens"), ["feed"]);
}

#[test]
fn a_job_that_runs_again_neither_replaces_a_token_nor_undoes_its_revocation() {
    let desk = Desk::running();
    let job = "-C a token new feed --allow read --out feed";
    desk.ok(job);
    let first = desk.read("feed");
    desk.ok(job);
    desk.fails("-C a token new feed --allow read", 4, "--revision 2");
    desk.fails("-C a token new feed --allow file --out feed", 4, "--revision 2");
    assert_eq!(desk.read("feed"), first);
    desk.ok("-C a --token-file feed results");

    desk.ok("-C a token revoke feed");
    desk.ok("-C a token revoke feed");
    desk.fails(job, 4, "was ended at revision 1");
    desk.fails("-C a --token-file feed status", 4, "Bearer");
    desk.fails("-C a token revoke fed", 4, "no token is named");
    desk.ok(&format!("{job} --revision 7"));
    let listed = serde_json::json!([
        {"name": "token", "rights": ["read", "file", "approve"], "revision": 0},
        {"name": "feed", "rights": ["read"], "revision": 7},
    ]);
    assert_eq!(desk.json("-C a token list"), listed);
}
