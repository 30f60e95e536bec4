# Sound Parquet was called damaged (OP13)

> OP13

**How it showed.** With a full or `noexec` temporary directory, Snappy and Zstandard files were refused as damaged.

**Cause.** Their codecs unpack native code there, and any failure was blamed on the file.

**Fix.** The codec first decompresses one known byte. If it cannot, the exit code is 1, and the message names `java.io.tmpdir`.

**Cost.** None.

**Tests.** `SurroundingsIT.aCodecThatCannotBeUnpackedIsNotBlamedOnTheFile`.
