# A run that reached no quorum left no trace, and its retry filed in the next night

[A later fix](filers-repeat-after-a-long-extension.md) replaced this one.

**Found by** a model acting as a tester of this round's fixes. Two members were down over Monday's cut-off. The filer reached the other two and exited 3. The members returned, Monday sealed, and the retry filed Monday's book in Tuesday.

**Cause.** The folder noted a night as due only after a quorum's agenda had come.

**Fix.** If no agenda comes, it notes the open night with the earliest cut-off among the listeners' offers, unless that would cover an earlier run's trace. A retry that finds another night due then asks for the name.
An offer is no proof, so it never chooses a night.

**Not taken.** Asking for the name after any failed run: each passing fault would then end a job that retries on exit 3.

**Test.** It went with the fix. `a_filer_that_left_no_trace_of_its_night_must_name_the_next` now covers the case.

**Cost.** A listener that lags or lies can make the retry ask for the name. A run that is offered its night by no listener still leaves no trace of it.
