# A node took books up to its disk's last byte, and stopped

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** Beside late nights, with no fault, a node died of a full disk in 11 of 16 runs with disk for one night, and in 4 of 12 with disk for two.
- **Cause.** The [fix that counts books at their real size](core-waiting-books-stall-another-night.md) kept nothing for the log and the store's overhead.
- **Fix.** In part. Beside another night's books, a twelfth of the disk stays free. In five runs of each kind, a node then died in one with disk for one night, and in none with disk for two. Two of the latter had no result within 30 s, which is [the open issue](open-night-beside-acked-books.md).
- **Tests.** `the_books_of_several_nights_do_not_take_a_disk_to_its_last_byte`. Our first attempts at it passed without the fix, as their bounds left out what a night needs to run. What remains depends on who is seeded, and has no test.
- **Cost.** A node refuses books a little sooner.
