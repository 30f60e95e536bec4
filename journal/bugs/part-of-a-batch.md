# A part of a batch was saved as the whole (TC11)

> TC11

**How it showed.** A tester of the clients sent a `PUT` with `Content-Range`, as a tool does that uploads in pieces. The piece was acknowledged as the batch, and its id was used up.

**Cause.** The header was ignored.

**Fix.** Every `PUT` that has it gets 400 before its body is read, as RFC 9110 asks in section 14.5.

**Cost.** A sender whose range is the whole body is refused too, and must leave the header out.

**Test.** `DoubtfulBatchesIT.aPartOfABatchIsNotSavedAsTheWhole`.
