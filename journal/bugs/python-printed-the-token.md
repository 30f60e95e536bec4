# Python printed the token

> TL5

**Found by** an independent tester of the clients.

**How it showed.** A token that was read from its file, with the line break, appeared in a traceback at each attempt.

**Cause.** The standard library quotes a header that it refuses.

**Fix.** The token is stripped, and one that is not printable ASCII is refused without being quoted. `ca_file=` beside an `http://` URL, which sent the token unencrypted, is refused as the command refuses it.

**Cost.** None.

**Test.** `test_a_token_is_stripped_and_never_quoted`, in `test_identity.py`.
