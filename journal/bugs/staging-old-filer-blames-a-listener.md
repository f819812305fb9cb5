# A filer with a receipt of 0.4.0 could exit 6 after the switch

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A repeated `filer submit` said that an honest listener had no sound proof.
- **Cause.** If no listener answers its first question, release 5's filer goes on with the night in its folder, and from then on ignores that it is outdated. Listeners [withheld its label](filers-key-tested-guesses.md) by a proof without a leaf, which it takes for a lie.
- **Fix.** They give such a caller a standing with no receipt, which asks for no book. It then ends without an answer, and its next run follows to release 6. An error would not do: the same request is its first question, and it reads the listener's rosters only if that succeeds. Nor can it have the proof, since with a receipt it names no book.
- **Test.** `test_the_last_releases_filer_blames_no_listener_that_withholds_its_label`.
- **Cost.** That run says that the listener is behind, and exits 5 at its timeout or 3 after ten minutes. Only a change to release 5 could have it follow at once.
