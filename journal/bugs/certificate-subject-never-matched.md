# A subject that was copied as advised never matched its certificate

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** With `emailAddress`, `title` or five other attributes, every request got 401.

**Cause.** The node compared OpenSSL's spelling with its library's.

**Fix.** It compares the attributes' numbers and values, and `token new` refuses a subject that it cannot read.

**Tests.** `test_the_command_and_python_show_a_client_certificate`, which now has such a subject, and fails on 0.6.0.
