# A result's JSON rows could have one key twice

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With `output tenor[tenor]` a row was `{"tenor":"1M","tenor":"4"}`, so a reader lost the labels.
- **Cause.** The columns' names served as keys, and nothing made them distinct.
- **Fix.** In JSON, a name that comes again gets underscores. Refusing such programs would have broken ones that run today. CSV headers stay as they are, since `verify` compares those bytes.
- **Test.** `no_json_row_has_a_key_twice`.
- **Cost.** A reader of such a table finds the value under the new key.
