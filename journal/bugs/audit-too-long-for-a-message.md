# An audit was too long for a message

> TR3

TR3.

**Seen.** With 99,144 fixed depots in four dimensions, a healthy cluster answered "partitions [0, 1] are unavailable", and logged nothing.

**Cause.** An audit returns a far drop in each of 16 sectors of each site: 79 MB, where a message may have 64 MiB. The caller cut the reply off, and took the node for a silent one.

**Fix.** `FarthestDrops` joins sectors so that there are at most 524,288 findings, or 30 MB. Each site's farthest drop, and so the radius, is the same with any number. `RpcRoute` refuses and logs a reply that is too long.

**Cost.** Beyond 65,536 sites, or 32,768 in four dimensions, an audit gives the search fewer drops.

**Test.** `LargeAuditReplyTest`.
