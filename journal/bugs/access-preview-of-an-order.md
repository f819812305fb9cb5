# An order's preview was refused to a `read` token

**Found by** a model acting as a tester, on real processes.

**How it showed.** `POST /v1/schedule/preview` gave 403, although the manual gives previews to that right.

**Cause.** The table of rights did not name the route.

**Fix.** It does. The manual now also says that any token gets tonight's name, which the status shows too, and that `file` may draft a layout.

**Tests.** `test_a_read_token_previews_an_order`.
