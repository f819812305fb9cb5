# A liar could file a book whose gross was above the bound

- **Found by** reading, by a model. The manual named the gap.
- **How it showed.** Under `gross 1000`, the book 1000, −1000 counted. A program that uses the bound as a budget, such as points to share out, gave the liar more than its share.
- **Cause.** The proof bounded each entry and each sum that the program takes, which only rules out overflow.
- **Fix.** For an input of up to 16,384 entries, the bank proves each entry's absolute value as `abs` does, and that their sum is within the bound. A sum that could wrap round is proven in stages. [Longer inputs came later](core-K15-gross-of-a-long-input.md).
- **Test.** `entries_that_cancel_cannot_pass_the_gross_bound_together`, at the bound and one above it, in the ring and in the field.
- **Cost.** Such an input deals about 60 bytes an entry in place of 8, so up to 0.9 MB more for each input. That is no bound on a night. Among 100 banks, a tester's estimates for 16,384 entries went from 207 MB to 1.5 GB beside a `field` input, and from 0.9 to 4.8 GB for 24 such inputs. A measure over 2,000 groups among 100 banks went just past its budget of 400 MB, and is within it again since [the proof has shrunk](core-K15-gross-of-a-long-input.md).
