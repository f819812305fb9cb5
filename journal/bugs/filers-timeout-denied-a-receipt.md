# A filer whose listener had left was told that its counted book had no receipt

**Found by** a model acting as tester, on real processes.

**How it showed.** A repeat exited 5 with "there is no receipt yet", and said that the book "may still come to count".

**Cause.** The listener rightly said that it could not tell. The filer had one text for every timeout.

**Fix.** That text now says only that no listener has shown whether the book counts.

**Test.** `test_a_leaver_that_cannot_tell_denies_no_receipt`.
