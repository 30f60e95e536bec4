# More ordinary files

> Which forms are now read, and which get a refusal that names the cause

A tester brought forms that other tools write and depot refused. We read those that have one meaning.

| Form | Now | Why |
|---|---|---|
| A compound reference system | Read as its horizontal part | Its parts have no codes, so `tools/epsg-list.py` lists 471 wholes. Our first fixture, Norway's 5972, is still refused: EPSG has moved it to a national datum that Proj4J lacks |
| Parts with no extension | Read: Parquet by its first bytes, text by Redshift's name or `.gz` | A name such as `part.bak` may be a copy, and still refuses its directory |
| `LZ4_RAW` in Parquet | Read, with Hardwood's own optional library | Hadoop's older framing is deprecated, and refused by name |
| `12.5 S` in CSV | Read, if the letter suits the axis and there is no other sign | Minutes and seconds, and such text in Parquet or GeoJSON, are refused with their cause |
| Quotes escaped by a backslash | Refused, with Spark's option | FastCSV has no such option, and in standard CSV a field may end with a backslash |
| GeoJSON's `crs` after its features | Refused with that cause: the first position out of range skips to the end | Reading it would need a second pass, which a pipe cannot give |
| An extract with locations on its ways | Refused if its roads lack nodes | GraphHopper ignores those locations, and has only the tagged nodes to draw a road through |

An S3 store with no key file takes the SDK's default credentials. That was tried only with a session token in system properties, against a server on loopback. The modules for STS and SSO are not shipped, and there are no `s3://` inputs.
