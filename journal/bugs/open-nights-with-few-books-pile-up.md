# Nothing limits the nights that stay open with a few books

**Still open.** `nights_in_which_one_bank_files_do_not_pile_up` shows it, and is expected to fail.

**Found by** reading, and then shown on real processes by a model acting as a tester. [Most of the slowdown is fixed](core-open-nights-slow-every-later-one.md), and [their books are counted](core-books-of-waiting-nights-fill-the-disk.md).

**Why there is no cap.** A cap must end an old night or refuse a new one. The first discards a receipted book, which only a quorum may do. The second lets one bank that files on holidays stop every later night. Each such night did take a quorum's approval, and a quorum can cancel it.

**What is left to try.** Skip a parked night in every turn in which no vote names it. The nights would stay, and cost no time.
