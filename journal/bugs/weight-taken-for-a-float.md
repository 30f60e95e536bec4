# An exact weight was rounded as if it were a float

> CL16

**Found by.** An independent tester of clients.

**How it showed.** 100000.0078125 was saved as 100000.01, by Python, and also from files and JSON.

**Cause.** Any double that a float holds, with over six binary places, was taken for that float's shortest decimal.

**Fix.** That now takes over eight binary places, and a shortest decimal that is also the nearest thousandth. A declared float is read as before, and so is 12.300000190734863.

**Cost.** Some widened floats above 1,024 are bad rows.

**Tests.** `MisreadFilesTest`, `test_what_would_be_misread_saves_nothing`.
