# A revoked token still replaced the bank's book

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The holder began a request, and sent its body slowly. It ended 36 s after the revocation, and its book counted.
- **Cause.** The token was checked once, before the body was read.
- **Fix.** It is checked again when the body is in, again just before anything changes, and before the answer of a request that changed nothing, such as a long poll. A revocation is answered only once the changes that the token had begun have ended.
- **Test.** `a_request_that_began_before_the_revocation_changes_nothing`, `a_wait_that_began_before_the_revocation_gets_no_answer`.
- **Tried and dropped.** A check after the body alone leaves the wait for a parser and the reading, which can take minutes. One lock over all changes would let a revocation hold up every book.
- **Cost.** The tokens' files are read two or three times for a request. A revocation can wait for a change that is under way.
