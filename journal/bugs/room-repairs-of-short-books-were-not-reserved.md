# Liars' open repairs of short books could pass a night's charge

- **Found by** a reviewer (a model), by reading. It was known issue 209.
- **How it showed.** The reserve left out the first 64 MiB of the lots that liars can keep open for repairs.
- **Cause.** That part had been cut so that tests on small disks would pass.
- **Fix.** The reserve has all of it. Only the choice between a warm and a cold plan still leaves it out, so that no job changes its plan.
- **Test.** `the_reserve_has_the_repairs_of_short_books`.
- **Cost.** A night with short books is charged up to 64 MiB more.
