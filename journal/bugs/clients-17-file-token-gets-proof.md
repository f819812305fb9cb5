# A token that may only file could fetch the book's proof

- **Found by** a model acting as a tester, on real processes. The same tester saw that `HEAD` let an `approve` token ask for the proof.
- **How it showed.** A `file` token saved the proof of a sealed bid, and found the bid by trying each value offline with `verify`.
- **Cause.** The table of rights listed the proof with the receipts. It also took every method but `GET` for a change, so `HEAD` needed `approve` where `GET` needed `read`.
- **Fix.** The proof needs `read`, and `HEAD` needs what `GET` does.
- **Test.** `a_books_proof_takes_the_right_to_read_and_head_takes_what_get_does`.
- **Cost.** A filing job that also runs `receipt --proof` needs both rights.
