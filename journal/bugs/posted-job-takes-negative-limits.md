# A posted clearing job could have a negative limit

- **Found by** a model reading the code.
- **How it showed.** Only a catalogue's reader refused one. A job in JSON, or a followed member's, was admitted, and its cell would always be in breach.
- **Cause.** The check was in the reader.
- **Fix.** The node checks every job with the shipped clearing program before it previews, follows or orders it.
- **Test.** `a_posted_clearing_job_has_no_negative_limit`.
- **Cost.** None.
