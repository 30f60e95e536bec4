# One stalled upload over TLS stopped all backups in silence

> RV3

**Found by** an independent tester.

**How it showed.** A stand-in for S3 stopped reading one block. After 200 s there was no backup and no alert, and `depot erase` still waited. Over `http` the call failed after a minute.

**Cause.** The SDK's timer interrupts the caller, and closes the socket. A platform thread's write ignores the interrupt, and closing a TLS socket waits for that write.

**Fix.** An upload runs on a virtual thread, whose interrupt closes the socket. The caller waits for twice the limit at most.

**Cost.** None that was measured.

**Test.** `StalledUploadTest`.
