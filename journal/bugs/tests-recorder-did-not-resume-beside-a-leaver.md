# A recording did not resume once a bank had left

- **Found by** a run of the history check with 17 members.
- **How it showed.** After a power loss, `lab history record` said that no card matched the key of the removed bank.
- **Cause.** The lab's rig asked for that bank's place in the roster in service.
- **Fix.** It asks for its last place, as `doctor` does.
- **Tests.** `a_recording_resumes_once_a_bank_has_left`.
