# A repeated expiry got another answer

> SR3, RE4

**Found by** independent testers of the store and of clients' records.

**How it showed.** After an expiry of 2020-01, one of 2019-01 was answered with version 2, and after a batch with version 3.

**Cause.** It left no receipt, and was answered with the current version.

**Fix.** It gets the version of the first expiry that covered its month.

**Cost.** None.

**Test.** `DatesInStoreTest.anExpiryThatALaterMonthHadCoveredKeepsItsAnswer`.
