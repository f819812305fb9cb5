# The lab took a slow founding for a stall

- **Found by** the test `with_more_than_t_dead_the_lab_gives_up_and_says_why`, once, on a machine with five times as many busy threads as cores.
- **How it showed.** The lab gave up after its 8 s at `founding: 0/4 banks`, before any fault had fired.
- **Cause.** A founding shows no progress until it ends, and this release has made it longer.
- **Fix.** The founding always gets the default patience.
- **Tests.** That test, unchanged.
- **Cost.** A founding that does hang takes three minutes to report.
