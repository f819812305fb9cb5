# A revoked token's upload blocked the owner's correction

**Found by** a model acting as a tester, on real processes.

**How it showed.** A token filed a wrong book and began a slow upload. The owner revoked it, but its correction never got a turn, and the wrong book was certified.

**Cause.** All callers shared one turn for large bodies, and a token was checked again only after its body.

**Fix.** Each caller has a turn of its own. Tokens share two, and the owner needs neither. A request is checked again whenever the decision on its token changes.

**Tests.** `test_a_tokens_endless_upload_keeps_nobody_from_filing_and_ends_with_it`.

**Cost.** A lane may hold three large bodies in place of one.
