# `night` exited 4 for the book that counts

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank that was cut off saved a correction, which got no receipt. The first job ran again and exited 4, and its book was then certified. The history check showed the same for a correction that raced the cut-off.
- **Cause.** The job passed `taken` on, although the higher revision was only being dealt.
- **Fix.** `night` and Python's `night` wait until the correction has its receipt or the night is sealed. `submit` still says `taken` at once, which means only that it filed nothing. A later tester found that the first fix waited for ever for a withdrawn correction, in a night that never opened.
- **Tests.** `test_a_correction_without_a_receipt_refuses_no_job`, and the history check's promise `Answers`.
