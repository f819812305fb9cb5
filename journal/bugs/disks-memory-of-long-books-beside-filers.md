# The estimate of memory was too low for long books beside filers

- **Found by** a model that measured [the cap on whole proofs](core-x2-4-filers-missed-the-cap-on-whole-proofs.md).
- **How it showed.** With 200,000 cells, seven banks and 112 filers peaked at 969 MiB against an estimate of 689. Four banks and 16 filers peaked at 836 against 690. That ate into approval's margin for liars.
- **Cause.** The estimate took books and lots for phases that follow one another, and counted a quarter of the smaller. On a busy host with filers they are held together. In a traced run, nodes were at 490 to 680 MiB before any book was filed.
  They were at 830 to 960 once the banks' books were, with no stock finished yet. We took no heap profile.
- **Wrong guesses.** Filers' uploads go straight to the disk. Late acks cause dispersals, but a node with 3 of those peaked at 909 MiB, and one with 16 at 986.
- **Fix.** With filers, the estimate is at least the books and the lots together.
- **Test.** `the_memory_of_long_books_beside_filers_is_near_its_estimate`, which was an expected failure. The night of seven banks passed it too, against 1,000 MiB. Its filers' books have since got the whole proof, and it was not measured again.
- **Cost.** On idle hosts the estimate is high: 2,081 MiB against 1,494 measured, for 100 banks and 2,000 filers. So that test allows 41% too much, where it allowed 30%.

Peaks in MiB, for 200,000 cells on one machine of 32 cores, with the cap on whole proofs:

| Banks | Filers | Load of 40 to 60 | Load of 230 to 300 |
| --- | --- | --- | --- |
| 4 | 0 | 604 | |
| 4 | 16 | 697 | 693, 812 |
| 7 | 0 | 619 | 623, 663 |
| 7 | 112 | 671 | 727, 910, 1,000 |
