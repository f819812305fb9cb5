# A bank's own figures for waiting nights could fill its disk

- **Found by** reading, by the model that [counted the shares of books](core-books-of-waiting-nights-fill-the-disk.md).
- **How it showed.** In the simulator, a bank filed for 48 waiting nights and overfilled a disk for two.
- **Cause.** `submit` saved the figures, and a node saved each night's terms, without asking for room.
- **Fix.** Both count, in a night's estimate and in what a node has taken. `approve` sees them. `submit` refuses a first book if its session could no longer run beside what the others have taken. A correction or a retry is never refused for disk.
- **Test.** `a_banks_own_figures_for_waiting_nights_stay_within_its_disk`, which was an expected failure. It does not cover the terms.
- **Cost.** A new refusal. Terms that were saved before the disk was last measured count twice.
- **Left.** A node counts the terms of a night that its bank has not approved, but saves them whatever their size.
