# A token's true repeat was `taken` after a new key and a lost disk

- **Found by** a model acting as a tester.
- **How it showed.** A token with only the right `file` sent the same request after `recover`.
- **Cause.** The label's salt came from the erased key, and no record had the sender's.
- **Fix.** Such a sender's book gets a note with a digest of its id and key, which `recover` brings back.
- **Test.** `test_a_keyed_repeat_is_not_taken_after_a_new_key_and_a_lost_disk`.
- **Cost.** One more small record for each such book.
