# Parts of a request were ignored

> CL12, CL15, LE9, LE10, TL10

**Found by.** Independent testers of clients.

**How it showed.** A save with `?dryRun=true` saved. An exported page of 501 drops came back as 2. A manifest's `Period`, a batch's `columns`, a site's `z` on a plane and a digest spelt `SHA-256` had no effect.

**Cause.** Each reader skipped what it did not know.

**Fix.** Every route that changes something refuses an unknown parameter, and a manifest an unknown member. A new batch refuses a column `drops`, and members that would describe its drops. A site may have no further axis. A digest's name has any case, and a header with none that is checked gets 400.

**Cost.** Such requests now fail. A saved batch keeps its answer.

**Tests.** `CountsOnceIT.noPartOfARequestToSaveIsIgnored`, `everyRouteThatChangesSomethingRefusesAnUnknownParameter`; `QuestionInputsTest.aGivenSiteMayNotHaveAFurtherAxis`.
