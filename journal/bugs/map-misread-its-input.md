# The map misread uploaded depots and drawn areas

> TL3, TL4, TL10

**Found by.** An independent tester of clients.

**How it showed.** A capacity of `1.200`, a stray quote, a file in Latin-1 and a further axis were read in silence, where the command refuses or reads them otherwise. A large drawn area was planned with other edges than were shown.

**Cause.** The page has a small reader of its own. It drew edges straight on the screen, where the service takes them as straight in degrees.

**Fix.** The page refuses each doubtful file by its cause, and draws an edge as the service reads it.

**Cost.** Such a file must be cleaned, or given to the command.

**Tests.** `MapRulesIT.aDoubtfulFileOfDepotsIsRefusedByItsCause` and `aDrawnAreaIsShownAsItIsAskedAndJoinsThatOfAFile`.
