//! Making a token anew.

use crate::desk::Desk;

#[test]
fn a_token_that_cannot_be_saved_does_not_end_the_old_one() {
    let desk = Desk::running();
    desk.ok("-C a token new feed --out tokens/feed");
    for path in ["book.csv/feed", "tokens", "new/", "/dev/full", &"long".repeat(100)] {
        desk.fails(&format!("-C a token new feed --out {path}"), 1, "cannot write");
        desk.ok("-C a --token-file tokens/feed status");
    }
    desk.write("old", &desk.read("tokens/feed"));
    desk.ok("-C a token new feed --out tokens/feed");
    desk.ok("-C a --token-file tokens/feed status");
    desk.fails("-C a --token-file old status", 4, "Bearer");
    assert_eq!(desk.list("tokens"), ["feed"]);
}
