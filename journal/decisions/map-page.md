# The map is one document

> Vendored libraries, and no Node in the build

**Problem.** Every node must serve the map with no network beyond itself, and `--out` must write it as one file. A build must need
only a JDK and Maven.

**Options, weighed on paper; only the last was built.**
- *Separate assets, and a second, bundled build for the file.* Browsers could cache the libraries, but there would be two pages to test.
- *npm in the build.* Nothing vendored, but `./depot` would need Node.
- *One document, assembled from vendored resources.* A node serves it empty; a file carries its plan.

**Choice: one document.** It costs 2.5 MB of libraries and outlines at every visit, uncompressed, and in the repository. `tools/vendor-web`
refreshes them. Euclidean plans use the same map, scaled into one degree at the equator, under a grid drawn in HTML.

**Density** is a query like any other, in squares that double until they fit a budget. It shows the drops as they are now, not at a plan's
versions, and leaves out partitions that are away.

**Wrong guess.** Framing all but the outer 1.5% of the sites still took in Alaska, and pushed most of the plan to one side.

**What screenshots showed that assertions had not.** After a what-if the answer was scrolled out of sight, above the form. In three
dimensions the sites' circles buried the plot, so there a site's circle is drawn only on a click. Squares of one drop were too pale to see, and a
compared plan's dots could hardly be told from the plan's own.

## In a city

**Problem.** A new user found New York a mosaic of opaque 10 km squares with no name on it, and lower Manhattan under water.

| Coasts and lakes | Gzipped | In a screenshot of New York |
|---|---|---|
| Natural Earth, 1:50 million (before) | | No harbour, and no lakes |
| OpenStreetMap at 1 km, everywhere | 1.0 MB | Manhattan appears, with saw teeth for shores |
| OpenStreetMap at 250 m, simplified by how many people live near (**chosen**) | 0.8 MB | The rivers and bays are recognisable. Small lakes were triangles, and are left out. Shores are still angular at the scale of streets |

Outlines and towns stay gzipped in the page, and the browser inflates them. Labels use the browser's fonts, so no glyphs are bundled. The page grew from 2.5 MB to 4.7 MB;
the file of a Euclidean plan has no world, and shrank to 1.8 MB.

**Density in a box** is the existing density query inside the existing area query, so nodes send nothing new and an upgrade needs no format level. The alternative, a
pyramid of tiles, would ask a dozen queries for each view. A box is at most 256 squares across, and a node runs one query at a time. With ten million drops on two cores, New York took 0.1 s.
The read token may not export drops, and an unlimited zoom would have done just that: so boxes are rounded to whole squares, and those stop at about 100 m.

**Editing has no state of its own.** Each change is a score in the archive, so it has an id, a link and downloads, and the browser's Back is the undo. The price is one archived plan for each change.

**The opening view.** The interface makes any complete what-if the latest plan. Naming the page's what-ifs would keep them for ever, so the page prefers the name `nightly` instead.

**What screenshots showed.** Towns' names hid the sites beneath them, and a legend spoke of squares of 4.3e-116 m. Handing all 46,000 towns to the map and stroking
every coast cost 13 processor-seconds for the first picture without a GPU, and a test on two cores timed out; with only the towns in view, and strokes only from zoom 6, it is 9.
A first view that passed over outliers showed 600 given shops and few of the 15 new depots, so it now frames each kind.
The browser tests take 115 s on two cores, against 74 s before.
The health picture was looked at with a made-up status of 3,000 nodes in three zones: one dead node among them shows at a glance.

**Not tried:** a real street archive, since none was at hand. The tests draw a vector archive and a tile server of one colour, and look for that colour in a screenshot.
