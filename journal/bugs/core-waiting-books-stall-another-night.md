# The books of a waiting night stalled another that every bank had approved

- **Found by** a model acting as a tester of [the counting of books](core-books-of-waiting-nights-fill-the-disk.md), which caused it, on real processes.
- **How it showed.** On disks of 1.2 estimates, a late Monday with two books kept every book for Tuesday from its receipt. On one of 1.5, a node with Tuesday's early books stood aside when Monday sealed, and no result came.
- **Cause.** A refusal was taken for the safe side, and so rested on generous figures. Each book was charged half again for fragments, a late night kept disk for books that would not come, and a night had to have its whole estimate beside them. Yet an earlier night with no book so far kept nothing.
- **Fix.** Books count at the size of their shares and of the fragments that the log names. They are refused, and the first sealed night stands aside for them, only if the least that a night takes would not fit. A late night keeps no disk for more books. An approved night keeps its estimate against the books of those with later cut-offs.
- **Tests.** `the_books_of_a_late_night_do_not_keep_out_those_of_the_next` and `early_books_for_a_later_night_leave_the_disk_that_an_earlier_one_needs`.
- **Wrong guess.** The least first included one copy of the wires, and the tester's second case still stalled. A night that passes no checkpoint never saves them.
- **Cost.** Beside other nights' books, a night may run with no disk to spare, and a fault in it can then fill the disk. If more than t disks are small, early books for a later night get their receipts only once the earlier one has ended or is late.
- **Left.** [Two nights whose books do not fit together](open-night-beside-acked-books.md).
