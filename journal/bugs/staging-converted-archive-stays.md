# The earlier release's archive stayed for as long as a result was awaited

- **Found by** a tester (a model), by reading. A test then showed it on real processes.
- **How it showed.** A node followed a switch while the only holder of a result that it had missed was down. Its old archive stayed, where no discard reaches.
- **Cause.** One condition guarded both the old keys, which that result may need, and the old archive, which it does not.
- **Fix.** The archive goes once the node is active in the new epoch.
- **Test.** `test_the_converted_archive_is_erased_while_a_result_is_awaited`.
