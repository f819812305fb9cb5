# A listener that lacked a reader's part hid the copies that had it

- **Found by** a tester (a model), on real processes.
- **How it showed.** A listener rotated its key, lost its disk and ran `recover`, while the only other holder was down. It told the reader that its part was "still to come", for ever.
- **Cause.** The reader asked for copies only after a refusal, and not after "try again".
- **Fix.** It asks for them then too.
- **Test.** `test_a_listener_that_lacks_a_readers_part_gives_it_a_copy`.
