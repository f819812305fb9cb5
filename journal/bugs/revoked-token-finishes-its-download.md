# A revoked token finished its download

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It read all 2 MB of a report, five seconds after `token revoke`.
- **Cause.** A large answer is sent by a task that outlives the request.
- **Fix.** That task checks the token after each piece of 128 KiB.
- **Tests.** `test_a_download_that_is_under_way_decides_no_other_answer`.
