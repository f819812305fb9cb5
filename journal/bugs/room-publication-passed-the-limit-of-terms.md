# An allowed publication took a night's terms past 256 MiB

- **Found by** a tester (a model), on real processes.
- **How it showed.** `publish` exited 0, and the night never opened.
- **Cause.** Only an approval measured the encoded proposal and its terms. The check of a publication compiled the job and asked no more.
- **Fix.** `Limits::admit` has every test of a proposal, for an approval, a preview and a publication alike. The check uses the longest name and cut-off that a night of the series can have.
- **Test.** `a_publication_needs_a_review_if_its_nights_terms_would_be_too_long`.
- **Cost.** One more pass over the job in each check and preview, which copies nothing.
