# A result that came late had lost the bank's positions

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A result was passed over while its only holder was down, or a leaver heard from nobody for 50 s. When the result came, its report had no position in any cell, even after `recover`.
- **Cause.** The node erased its copy of the book as soon as it went on without the result.
- **Fix.** A member keeps the copy that counts until the result comes or is discarded. A leaver seals its copies to its recovery key before it erases them, and `recover` puts them back.
- **Test.** `test_a_result_that_was_passed_over_has_its_positions_when_it_comes` and `test_a_leavers_late_result_gets_its_positions_from_recover`.
