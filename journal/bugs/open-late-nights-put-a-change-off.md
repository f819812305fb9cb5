# Nights that each lack their books until the next one's cut-off put a change of roster off

- **Found by** a model that compared the promises with their earlier wording. It is what [a fix](rosters-filer-puts-a-change-off.md) left, and had become a condition of the promise with no known issue behind it.
- **How it shows.** Each night has a receipt and no quorum of books when the next one's cut-off comes, or 12 hours after its own. The next then opens and gets a receipt, and so on.
- **Cause.** At every moment a night with a receipt is open. Only a quorum's `cancel` may void a receipt, no share passes to the next roster, and a stuck night must not stop later ones.
- **Why it is open.** While only one roster serves at a time, one of those three must give way, or the change must wait. Waiting loses nothing. A system could keep all of them by running both rosters at once on separate names, or by sharing the books anew
  among the new members. Each is a new protocol, and neither was built.
- **Way out.** `status` names the nights. Finish or cancel them, and approve no further one until the change is chosen.
- **Test.** `nights_that_keep_lacking_books_do_not_put_a_change_off`, expected to fail.
- **Since [epochs](../epochs.md).** Any nights that overlap put off a change that names no time. One that names a time lapses if a night is still in the way half an hour later.
