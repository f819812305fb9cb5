# A listener took an old result's register for read although its proposal was missing

- **Found by** a model acting as a tester, by reading. It was not shown on real processes.
- **How it would show.** A result's proposal is damaged, or not yet served, when the listener first looks. The node fetches it later, but turns a filer that is only in that register away as a stranger until the next restart.
- **Cause.** `Older::follow` marked the result as read whether or not it had found the proposal.
- **Fix.** A missing one is tried again in turn, after those that were never tried. While one is damaged, strangers are told that the member is catching up. One that is discarded or passed over may never come, and casts no such doubt.
- **Test.** `a_register_that_was_missing_is_read_once_it_is_here_and_holds_up_no_other`.
- **Cost.** Two more reads of the archive each quarter of a second, while any is missing.
